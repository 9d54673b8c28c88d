# One provider is down for five minutes. Compare payable_fraction with hard-claims/healthy.yaml.
name: family-down-retried
seed: 509
duration: 340s
models:
  difficulty: {error_rate: 0.039, claim_share: 0.755, family_share: 0.19, latency_share: 0.18, latency_correlation: 0.55}
  defaults: {divergence: 0.008, correlation: 0, latency_persistence: 0.06}
events:
  - {at: 20s, set_family: {name: b, outage: true}}
  - {at: 320s, set_family: {name: b, outage: false}}
  - {at: 360s, retry: true}
