# Run with --preload 1000000: a node with an empty disk fetches the whole log under load.
# It starts after the first snapshot; before that it would replay from round 1.
name: empty-disk
seed: 45
duration: 55s
load: {rate: 1000, max_in_flight: 50000}
models: {rationale_bytes: 200}
events:
  - {at: 24s, kill: [5]}
  - {at: 24s, wipe: [5]}
  - {at: 25s, start: [5]}
