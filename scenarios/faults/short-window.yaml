# With an answer window below the slowest replies, decisions come sooner and some payments await late ballots.
name: short-window
seed: 510
duration: 100s
answer_window: 6s
models:
  difficulty: {error_rate: 0.039, claim_share: 0.755, family_share: 0.19, latency_share: 0.18, latency_correlation: 0.55}
  defaults: {divergence: 0.008, correlation: 0, latency_persistence: 0.06}
