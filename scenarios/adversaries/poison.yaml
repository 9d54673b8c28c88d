# Four replicas, one of each family, diverge to move their families' baselines.
name: poison
seed: 105
duration: 60s
load: {rate: 50}
adversaries:
  - {replicas: [3, 6, 9, 12], behavior: poison, from: 5s}
