# Four replicas, one of each family, sign answers that fail the checker.
name: invalid
seed: 106
duration: 60s
load: {rate: 50}
adversaries:
  - {replicas: [3, 6, 9, 12], behavior: invalid, from: 5s}
