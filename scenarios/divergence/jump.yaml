# The largest family jumps from 3% to 25% divergence with a new prompt version.
name: jump
seed: 31
duration: 90s
events:
  - {at: 20s, set_family: {name: a, divergence: 0.25, prompt_version: v2}}
