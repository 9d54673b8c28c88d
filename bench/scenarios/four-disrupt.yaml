# leader-stalls.yaml with the worst known attack on the DAG's ordering. A SmartBFT node ignores this
# behavior, so its row is the healthy result at this load.
name: four-disrupt
seed: 531
duration: 8s
load: {rate: 50, amendment_fraction: 0}
models:
  defaults: {latency: {min: 500ms, median: 500ms, p99: 500ms, max: 500ms}}
adversaries:
  - {replicas: [2, 3, 4, 5], behavior: disrupt, from: 1s}
