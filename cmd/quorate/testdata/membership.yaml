# The 13 default replicas with the default latencies. Their models always agree, so every abort has another cause.
name: membership
models:
  rationale_bytes: 2000
  defaults: {divergence: 0}
