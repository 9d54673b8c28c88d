# Four replicas start to flip their verdicts inside a burst of 2,000 claims, and then reform.
name: flip-burst
seed: 39
duration: 120s
adversaries:
  - {replicas: [3, 6, 9, 12], behavior: flip, from: 22s, until: 50s}
events:
  - {at: 20s, burst: 2000}
