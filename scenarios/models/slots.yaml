# A burst meets endpoints of 64 slots, which need 74 s to serve it. The cluster admits what
# it can decide within 30 s and refuses the rest, which the client retries.
name: slots
seed: 36
duration: 120s
load: {max_in_flight: 4000, retry_overloaded: true}
models: {settings: {max_concurrency: 64}, defaults: {slots: 64}}
events:
  - {at: 20s, burst: 2000}
