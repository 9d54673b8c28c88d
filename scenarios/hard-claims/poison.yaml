# Four replicas vote to block payments on hard claims.
name: hard-poison
seed: 45
duration: 180s
models:
  difficulty: {error_rate: 0.039, claim_share: 0.755, family_share: 0.19, latency_share: 0.18, latency_correlation: 0.55}
  defaults: {divergence: 0.008, correlation: 0, latency_persistence: 0.06}
adversaries:
  - {replicas: [3, 6, 9, 12], behavior: poison}
