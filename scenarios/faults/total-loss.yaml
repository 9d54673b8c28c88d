# The models of scripts/check-total-loss.sh. Their answers after the expiry abort a few claims, which quorate retry repeats.
name: total-loss
seed: 977
duration: 60s
expiry: 1s
models:
  rationale_bytes: 200
  defaults: {latency: {min: 100ms, median: 400ms, p99: 5s, max: 6s}}
