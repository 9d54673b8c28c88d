# The same jump with no change of prompt version: only the change detector can notice.
name: jump-unannounced
seed: 32
duration: 90s
events:
  - {at: 20s, set_family: {name: a, divergence: 0.25}}
