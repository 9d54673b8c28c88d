# One node is suspended with its connections open, and casts late ballots when it resumes.
name: one-paused
seed: 504
duration: 100s
models:
  difficulty: {error_rate: 0.039, claim_share: 0.755, family_share: 0.19, latency_share: 0.18, latency_correlation: 0.55}
  defaults: {divergence: 0.008, correlation: 0, latency_persistence: 0.06}
events:
  - {at: 20s, pause: [8]}
  - {at: 70s, resume: [8]}
