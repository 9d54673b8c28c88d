# A node loses its disk after a period of high load, and rebuilds its shards at 40,000 claims an hour.
# Its metric quorate_shard_rebuild_progress and the size of its data directory give the speed.
name: shard-rebuild
seed: 52
duration: 100s
load: {rate: 1500, max_in_flight: 50000}
events:
  - {at: 50s, set_rate: 11.1}
  - {at: 60s, kill: [5]}
  - {at: 60s, wipe: [5]}
  - {at: 61s, start: [5]}
