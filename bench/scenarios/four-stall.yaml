# The worst known attack on SmartBFT: its first four leaders delay each proposal as long as they can
# without a view change. The load and the models are those of four-disrupt.yaml.
name: four-stall
seed: 541
duration: 8s
load: {rate: 50, amendment_fraction: 0}
models:
  defaults: {latency: {min: 500ms, median: 500ms, p99: 500ms, max: 500ms}}
adversaries:
  - {replicas: [0, 1, 2, 3], behavior: stall, from: 1s}
