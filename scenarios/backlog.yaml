# The peak of live claims beside a backlog that exceeds the models' quota of 70 calls a second.
name: backlog
duration: 60s
load: {bulk_rate: 500, max_in_flight: 1000}
models:
  settings: {requests_per_minute: 4200}
  defaults: {requests_per_minute: 4200}
