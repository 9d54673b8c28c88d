# Four replicas, one of each family, disperse no rationale and serve corrupt data.
name: withhold
seed: 110
duration: 60s
load: {rate: 50}
adversaries:
  - {replicas: [3, 6, 9, 12], behavior: withhold, from: 5s}
