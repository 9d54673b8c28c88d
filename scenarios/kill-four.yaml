# Four nodes die at once. Model latency is constant, so the longest pause in decisions is the service's.
name: kill-four
seed: 22
duration: 20s
load: {rate: 50, amendment_fraction: 0}
models:
  defaults: {latency: {min: 500ms, median: 500ms, p99: 500ms, max: 500ms}}
events:
  - {at: 10s, kill: [1, 2, 3, 4]}
