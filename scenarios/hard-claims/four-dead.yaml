# Hard claims on nine replicas, all of which every commit needs.
name: hard-four-dead
seed: 42
duration: 600s
models:
  difficulty: {error_rate: 0.039, claim_share: 0.755, family_share: 0.19, latency_share: 0.18, latency_correlation: 0.55}
  defaults: {divergence: 0.008, correlation: 0, latency_persistence: 0.06}
events:
  - {at: 0s, kill: [3, 6, 9, 12]}
