# Four nodes with fast models that always agree.
name: small
models:
  rationale_bytes: 500
  omits_usage: true # A usage record at the end of a minute would change the checkpoints that tests compare.
  defaults: {divergence: 0, latency: {min: 1ms, median: 5ms, p99: 20ms, max: 20ms}}
  families:
    - {name: a, temperatures: [0.2]}
    - {name: b, temperatures: [0.2]}
    - {name: c, temperatures: [0.2]}
    - {name: d, temperatures: [0.2]}
