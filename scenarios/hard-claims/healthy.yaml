# The peak rate on models that err together on hard claims, and take longest on those.
name: hard-healthy
seed: 41
duration: 600s
models:
  difficulty: {error_rate: 0.039, claim_share: 0.755, family_share: 0.19, latency_share: 0.18, latency_correlation: 0.55}
  defaults: {divergence: 0.008, correlation: 0, latency_persistence: 0.06}
