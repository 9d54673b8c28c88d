# restart.yaml near capacity. That file keeps the default max_in_flight, which carries only 650 claims a second.
name: restart-loaded
seed: 50
duration: 30s
load: {rate: 3000, max_in_flight: 50000}
models: {rationale_bytes: 200}
events:
  - {at: 10s, kill: [5]}
  - {at: 10s, start: [5]}
  - {at: 15s, kill: [6]}
  - {at: 15s, start: [6]}
  - {at: 20s, kill: [7]}
  - {at: 20s, start: [7]}
