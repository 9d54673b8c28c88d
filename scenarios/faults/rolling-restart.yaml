# Each node in turn is down for 2 s.
name: rolling-restart
seed: 506
duration: 110s
models:
  difficulty: {error_rate: 0.039, claim_share: 0.755, family_share: 0.19, latency_share: 0.18, latency_correlation: 0.55}
  defaults: {divergence: 0.008, correlation: 0, latency_persistence: 0.06}
events:
  - {at: 10s, kill: [0]}
  - {at: 12s, start: [0]}
  - {at: 17s, kill: [1]}
  - {at: 19s, start: [1]}
  - {at: 24s, kill: [2]}
  - {at: 26s, start: [2]}
  - {at: 31s, kill: [3]}
  - {at: 33s, start: [3]}
  - {at: 38s, kill: [4]}
  - {at: 40s, start: [4]}
  - {at: 45s, kill: [5]}
  - {at: 47s, start: [5]}
  - {at: 52s, kill: [6]}
  - {at: 54s, start: [6]}
  - {at: 59s, kill: [7]}
  - {at: 61s, start: [7]}
  - {at: 66s, kill: [8]}
  - {at: 68s, start: [8]}
  - {at: 73s, kill: [9]}
  - {at: 75s, start: [9]}
  - {at: 80s, kill: [10]}
  - {at: 82s, start: [10]}
  - {at: 87s, kill: [11]}
  - {at: 89s, start: [11]}
  - {at: 94s, kill: [12]}
  - {at: 96s, start: [12]}
