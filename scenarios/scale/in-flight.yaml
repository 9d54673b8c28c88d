# Models of 80 s, on which scripts/time-burst.sh keeps 25,000 claims in flight.
name: in-flight
seed: 48
duration: 120s
expiry: 150s
answer_window: 110s
load: {rate: 310, max_in_flight: 30000, amendment_fraction: 0}
models:
  rationale_bytes: 200
  settings: {max_concurrency: 30000}
  defaults: {latency: {min: 25s, median: 80s, p99: 100s, max: 100s}}
