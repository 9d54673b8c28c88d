# Four replicas, one of each family, delay their blocks and ignore two honest peers.
name: stall
seed: 109
duration: 60s
load: {rate: 50}
adversaries:
  - {replicas: [3, 6, 9, 12], behavior: stall, from: 5s}
