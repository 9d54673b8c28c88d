# Replica 0, SmartBFT's first leader, delays blocks or omits two honest replicas' votes. Model
# latency is constant, so the service causes whatever exceeds 500 ms.
name: leader-stalls
seed: 521
duration: 8s
load: {rate: 50, amendment_fraction: 0}
models:
  defaults: {latency: {min: 500ms, median: 500ms, p99: 500ms, max: 500ms}}
adversaries:
  - {replicas: [0], behavior: stall, from: 1s}
