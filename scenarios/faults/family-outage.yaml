# The provider of one family fails every call for a minute.
name: family-outage
seed: 505
duration: 100s
models:
  difficulty: {error_rate: 0.039, claim_share: 0.755, family_share: 0.19, latency_share: 0.18, latency_correlation: 0.55}
  defaults: {divergence: 0.008, correlation: 0, latency_persistence: 0.06}
events:
  - {at: 20s, set_family: {name: b, outage: true}}
  - {at: 80s, set_family: {name: b, outage: false}}
