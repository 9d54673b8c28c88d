# Run with --preload 10000000: the time that a killed node takes to serve again.
name: restart
seed: 49
duration: 18s
models: {rationale_bytes: 200}
events:
  - {at: 6s, kill: [5]}
  - {at: 6s, start: [5]}
  - {at: 9s, kill: [6]}
  - {at: 9s, start: [6]}
  - {at: 12s, kill: [7]}
  - {at: 12s, start: [7]}
