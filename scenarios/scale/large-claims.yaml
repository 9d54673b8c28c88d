# 60 KB claims and fast models, to compare --via client with --via http.
name: large-claims
seed: 47
duration: 10s
load: {rate: 200, narrative_bytes: 60000, amendment_fraction: 0}
models:
  rationale_bytes: 200
  defaults: {latency: {min: 500ms, median: 500ms, p99: 500ms, max: 500ms}}
