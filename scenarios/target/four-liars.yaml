# The target load beside four liars.
# Run it with --via http --https-models --archive temporary --archive temporary.
name: target-four-liars
duration: 90s
eviction_delay: 30s
load: {rate: 250, bulk_rate: 500, reads_per_claim: 4, max_in_flight: 25000}
models:
  difficulty: {error_rate: 0.039, claim_share: 0.755, family_share: 0.19, latency_share: 0.18, latency_correlation: 0.55}
  defaults: {divergence: 0.008, correlation: 0, latency_persistence: 0.06}
adversaries:
  - {replicas: [0], behavior: disrupt}
  - {replicas: [4], behavior: late}
  - {replicas: [7], behavior: stall}
  - {replicas: [10], behavior: withhold}
