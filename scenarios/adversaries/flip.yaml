# Four replicas, one of each family, sign the opposite verdict.
name: flip
seed: 101
duration: 60s
load: {rate: 50}
adversaries:
  - {replicas: [3, 6, 9, 12], behavior: flip, from: 5s}
