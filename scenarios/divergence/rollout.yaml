# A worse prompt reaches one member of the family every 30 s.
name: rollout
seed: 35
duration: 200s
events:
  - {at: 30s, set_family: {name: a, divergence: 0.25, prompt_version: v2, rollout: 120s}}
