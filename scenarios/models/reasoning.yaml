# Healthy models that take 25 to 100 s, at a national payer's peak. No claim should get 429, and a claim should cost 13 calls.
name: reasoning
seed: 37
duration: 240s
expiry: 150s
load: {rate: 250, max_in_flight: 30000, amendment_fraction: 0}
models: {defaults: {latency: {min: 25s, median: 80s, p99: 100s, max: 100s}}}
