# The same jump with no change of prompt version: only the change detector can notice.
name: jump-unannounced
seed: 32
duration: 150s
events:
  - {at: 60s, set_family: {name: a, divergence: 0.25}}
