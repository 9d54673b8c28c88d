# The ramp of drift.yaml with no change of prompt version.
name: ramp-unannounced
seed: 33
duration: 145s
events:
  - {at: 20s, set_family: {name: a, divergence: 0.25, ramp: 60s}}
