# A worse prompt reaches one member of the family every 30 s.
name: rollout
seed: 35
duration: 165s
events:
  - {at: 10s, set_family: {name: a, divergence: 0.25, prompt_version: v2, rollout: 120s}}
