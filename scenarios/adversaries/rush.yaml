# Four replicas, one of each family, vote or abstain at once and keep the rounds at full speed.
name: rush
seed: 114
duration: 60s
load: {rate: 50}
adversaries:
  - {replicas: [3, 6, 9, 12], behavior: rush, from: 5s}
