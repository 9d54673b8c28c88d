# One committee of 13 replicas. Model latency is constant, so the overhead is the service's own.
name: replicas-13
seed: 41
duration: 20s
load: {amendment_fraction: 0}
models:
  defaults: {latency: {min: 500ms, median: 500ms, p99: 500ms, max: 500ms}}
  families:
    - {name: a, temperatures: [0.7, 0.2, 1.0, 0.5]}
    - {name: b, temperatures: [0.7, 0.2, 1.0]}
    - {name: c, temperatures: [0.7, 0.2, 1.0]}
    - {name: d, temperatures: [0.7, 0.2, 1.0]}
