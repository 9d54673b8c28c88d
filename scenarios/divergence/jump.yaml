# The largest family jumps from 3% to 25% divergence with a new prompt version.
name: jump
seed: 31
duration: 150s
events:
  - {at: 60s, set_family: {name: a, divergence: 0.25, prompt_version: v2}}
