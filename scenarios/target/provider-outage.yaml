# The target load, while the provider of the largest family fails for 40 s.
# Run it with --via http --https-models --archive temporary --archive temporary.
name: target-provider-outage
duration: 90s
eviction_delay: 30s
load: {rate: 250, bulk_rate: 500, reads_per_claim: 4, max_in_flight: 25000}
models:
  difficulty: {error_rate: 0.039, claim_share: 0.755, family_share: 0.19, latency_share: 0.18, latency_correlation: 0.55}
  defaults: {divergence: 0.008, correlation: 0, latency_persistence: 0.06}
events:
  - {at: 25s, set_family: {name: a, outage: true}}
  - {at: 65s, set_family: {name: a, outage: false}}
