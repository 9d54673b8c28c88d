# Run with --preload 1000000: a node with an empty disk fetches the whole log under load.
# The peers need a minute to prune round 1, from which the node would otherwise replay.
name: empty-disk
seed: 45
duration: 100s
load: {rate: 1000, max_in_flight: 50000}
models: {rationale_bytes: 200}
events:
  - {at: 69s, kill: [5]}
  - {at: 69s, wipe: [5]}
  - {at: 70s, start: [5]}
