# 1 KB claims and fast models, to compare --via client with --via http.
name: small-claims
seed: 46
duration: 10s
load: {rate: 2000, max_in_flight: 10000, amendment_fraction: 0}
models:
  rationale_bytes: 200
  defaults: {latency: {min: 500ms, median: 500ms, p99: 500ms, max: 500ms}}
