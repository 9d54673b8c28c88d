# Two dead nodes of different families make a million claims wait. One node restarts, another loses its disk,
# and a waiver then finalizes all claims.
name: million-waiting
seed: 51
duration: 850s
load: {rate: 1200, max_in_flight: 50000, amendment_fraction: 0}
models:
  rationale_bytes: 200
  defaults: {latency: {min: 500ms, median: 500ms, p99: 500ms, max: 500ms}}
events:
  - {at: 0s, kill: [5, 10]}
  - {at: 860s, kill: [3]}
  - {at: 861s, start: [3]}
  - {at: 880s, kill: [7]}
  - {at: 881s, wipe: [7]}
  - {at: 882s, start: [7]}
  - {at: 1100s, add_waiver: {replicas: [5, 10]}}
