# Four replicas, one of each family, sign conflicting blocks and votes.
name: equivocate
seed: 107
duration: 60s
load: {rate: 50}
adversaries:
  - {replicas: [3, 6, 9, 12], behavior: equivocate, from: 5s}
