# Four replicas, one of each family, join a wrong answer whenever that could commit it.
name: collude
seed: 104
duration: 60s
load: {rate: 50}
adversaries:
  - {replicas: [3, 6, 9, 12], behavior: collude, from: 5s}
