# Four replicas, one of each family, send forged, replayed and oversized messages to peers and clients.
name: forge
seed: 111
duration: 60s
load: {rate: 50}
adversaries:
  - {replicas: [3, 6, 9, 12], behavior: forge, from: 5s}
