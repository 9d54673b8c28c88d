# Four nodes are dead, and the largest family diverges on a quarter of the claims.
name: four-dead-drift
seed: 33
duration: 180s
events:
  - {at: 0s, kill: [3, 6, 9, 12]}
  - {at: 0s, set_family: {name: a, divergence: 0.25, prompt_version: v2}}
