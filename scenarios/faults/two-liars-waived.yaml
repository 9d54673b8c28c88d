# Liars of two families contest every claim, until the admin waives their dissent and retries the aborts.
name: two-liars-waived
seed: 507
duration: 90s
load: {rate: 20, amendment_fraction: 0}
adversaries:
  - {replicas: [5, 10], behavior: flip}
models:
  difficulty: {error_rate: 0.039, claim_share: 0.755, family_share: 0.19, latency_share: 0.18, latency_correlation: 0.55}
  defaults: {divergence: 0.008, correlation: 0, latency_persistence: 0.06}
events:
  - {at: 70s, add_waiver: {replicas: [5, 10], dissent: true}}
  - {at: 100s, retry: true}
