# One family's divergence jumps from 3% to 25% without a new prompt version.
name: hard-jump
seed: 44
duration: 180s
models:
  difficulty: {error_rate: 0.039, claim_share: 0.755, family_share: 0.19, latency_share: 0.18, latency_correlation: 0.55}
  defaults: {divergence: 0.008, correlation: 0, latency_persistence: 0.06}
events:
  - {at: 60s, set_family: {name: a, divergence: 0.23, correlation: 0.5}}
