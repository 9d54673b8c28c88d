# One committee of 4 replicas. Model latency is constant, so the overhead is the service's own.
name: replicas-4
seed: 41
duration: 20s
load: {amendment_fraction: 0}
models:
  defaults: {latency: {min: 500ms, median: 500ms, p99: 500ms, max: 500ms}}
  families:
    - {name: a, temperatures: [0.7]}
    - {name: b, temperatures: [0.7]}
    - {name: c, temperatures: [0.7]}
    - {name: d, temperatures: [0.7]}
