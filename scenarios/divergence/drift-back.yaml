# A drifted family returns to 3% with no change of prompt version.
name: drift-back
seed: 34
duration: 125s
events:
  - {at: 0s, set_family: {name: a, divergence: 0.25, prompt_version: v2}}
  - {at: 60s, set_family: {name: a, divergence: 0.03}}
