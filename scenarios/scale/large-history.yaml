# Saturates the cluster. Run with --preload 10000000, and with --preload 1 for an empty store with
# the same claim IDs.
name: large-history
seed: 44
duration: 30s
load: {rate: 6000, max_in_flight: 150000}
models: {rationale_bytes: 200}
