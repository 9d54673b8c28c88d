# Hard claims with the setting for speed.
name: hard-fast
seed: 41
duration: 600s
models:
  difficulty: {error_rate: 0.039, claim_share: 0.755, family_share: 0.19, latency_share: 0.18, latency_correlation: 0.55}
  defaults: {divergence: 0.008, correlation: 0, latency_persistence: 0.06}
  settings: {hedging: fast}
