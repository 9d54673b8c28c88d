# A node dies while 2,000 claims await its ballots.
name: burst-one-killed
seed: 503
duration: 40s
load: {max_in_flight: 4000}
models:
  difficulty: {error_rate: 0.039, claim_share: 0.755, family_share: 0.19, latency_share: 0.18, latency_correlation: 0.55}
  defaults: {divergence: 0.008, correlation: 0, latency_persistence: 0.06}
events:
  - {at: 15s, burst: 2000}
  - {at: 16s, kill: [8]}
