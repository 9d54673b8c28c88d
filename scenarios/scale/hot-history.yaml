# Nearly every submission amends the first claim.
name: hot-history
seed: 48
duration: 10s
load: {rate: 1000, max_in_flight: 10000, amendment_fraction: 0.999, duplicate_fraction: 0, conflict_fraction: 0, zipf_exponent: 20}
models:
  rationale_bytes: 200
  defaults: {latency: {min: 500ms, median: 500ms, p99: 500ms, max: 500ms}}
