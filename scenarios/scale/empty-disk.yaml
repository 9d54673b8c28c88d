# Run with --preload 1000000: a node with an empty disk fetches the whole log under load.
# At this rate its peers have pruned round 1 by then, as a preloaded log requires.
name: empty-disk
seed: 45
duration: 110s
load: {rate: 2000, max_in_flight: 50000}
models: {rationale_bytes: 200}
events:
  - {at: 39s, kill: [5]}
  - {at: 39s, wipe: [5]}
  - {at: 40s, start: [5]}
