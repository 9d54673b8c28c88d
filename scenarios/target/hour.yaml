# An hour at a lower rate, in which memory, disks and waits must stay flat.
# Run it with --via http --https-models --archive temporary --archive temporary.
name: target-hour
duration: 3600s
eviction_delay: 120s
load: {rate: 11, bulk_rate: 14, reads_per_claim: 4}
models:
  difficulty: {error_rate: 0.039, claim_share: 0.755, family_share: 0.19, latency_share: 0.18, latency_correlation: 0.55}
  defaults: {divergence: 0.008, correlation: 0, latency_persistence: 0.06}
