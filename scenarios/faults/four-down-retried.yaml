# One node of each family is down for five minutes. Compare payable_fraction with hard-claims/healthy.yaml.
name: four-down-retried
seed: 508
duration: 340s
models:
  difficulty: {error_rate: 0.039, claim_share: 0.755, family_share: 0.19, latency_share: 0.18, latency_correlation: 0.55}
  defaults: {divergence: 0.008, correlation: 0, latency_persistence: 0.06}
events:
  - {at: 20s, kill: [1, 4, 8, 11]}
  - {at: 320s, start: [1, 4, 8, 11]}
  - {at: 360s, retry: true}
