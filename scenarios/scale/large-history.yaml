# Run with --preload 10000000, and with --preload 1 for an empty store with the same claim IDs.
# The restart shows how long a killed node takes to serve again.
name: large-history
seed: 44
duration: 35s
load: {rate: 3000, max_in_flight: 150000}
models: {rationale_bytes: 200}
events:
  - {at: 26s, kill: [5]}
  - {at: 26s, start: [5]}
