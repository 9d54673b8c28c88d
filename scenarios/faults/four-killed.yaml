# One node of each family dies. Every payment waits until the admin waives their ballots.
name: four-killed
seed: 502
duration: 100s
models:
  difficulty: {error_rate: 0.039, claim_share: 0.755, family_share: 0.19, latency_share: 0.18, latency_correlation: 0.55}
  defaults: {divergence: 0.008, correlation: 0, latency_persistence: 0.06}
events:
  - {at: 20s, kill: [1, 4, 8, 11]}
  - {at: 80s, add_waiver: {replicas: [1, 4, 8, 11]}}
