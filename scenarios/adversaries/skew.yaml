# Four replicas, one of each family, sign amounts at the upper edge of the tolerance.
name: skew
seed: 103
duration: 60s
load: {rate: 50}
adversaries:
  - {replicas: [3, 6, 9, 12], behavior: skew, from: 5s}
