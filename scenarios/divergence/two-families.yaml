# Two families drift to 25% together.
name: two-families
seed: 36
duration: 145s
events:
  - {at: 20s, set_family: {name: a, divergence: 0.25, prompt_version: v2, ramp: 60s}}
  - {at: 20s, set_family: {name: b, divergence: 0.25, ramp: 60s}}
