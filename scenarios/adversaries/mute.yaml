# Four replicas, one of each family, take part in consensus and never vote.
name: mute
seed: 108
duration: 60s
load: {rate: 50}
adversaries:
  - {replicas: [3, 6, 9, 12], behavior: mute, from: 5s}
