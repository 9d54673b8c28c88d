# The models of scripts/check-total-loss.sh. Their malformed replies abort a few claims, which quorate retry repeats.
name: total-loss
seed: 977
duration: 60s
models:
  rationale_bytes: 200
  defaults: {malformed_rate: 0.12, latency: {min: 200ms, median: 400ms, p99: 900ms, max: 1s}}
