# Replicas 0 to 3 vote against their models' verdicts. The load and the models are those of four-disrupt.yaml.
name: four-liars
seed: 561
duration: 12s
load: {rate: 50, amendment_fraction: 0}
models:
  defaults: {latency: {min: 500ms, median: 500ms, p99: 500ms, max: 500ms}}
adversaries:
  - {replicas: [0, 1, 2, 3], behavior: flip}
