# Four replicas, one of each family, sign the highest amount that passes the checker.
name: inflate
seed: 102
duration: 60s
load: {rate: 50}
adversaries:
  - {replicas: [3, 6, 9, 12], behavior: inflate, from: 5s}
