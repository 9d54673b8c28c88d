# Four replicas, one of each family, vote at the moment that delays each decision most.
name: late
seed: 113
duration: 60s
load: {rate: 50}
adversaries:
  - {replicas: [3, 6, 9, 12], behavior: late, from: 5s}
