# Four replicas start to flip their verdicts inside a burst of 2,000 claims, and then reform.
name: flip-burst
seed: 39
duration: 80s
adversaries:
  - {replicas: [3, 6, 9, 12], behavior: flip, from: 12s, until: 30s}
events:
  - {at: 10s, burst: 2000}
