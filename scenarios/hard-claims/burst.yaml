# Hard claims at the peak rate, plus a burst of 2,000.
name: hard-burst
seed: 43
duration: 120s
models:
  difficulty: {error_rate: 0.039, claim_share: 0.755, family_share: 0.19, latency_share: 0.18, latency_correlation: 0.55}
  defaults: {divergence: 0.008, correlation: 0, latency_persistence: 0.06}
events:
  - {at: 30s, burst: 2000}
