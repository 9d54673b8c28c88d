# Four consecutive leaders fill their blocks, send them late, and omit four honest peers.
name: disrupt
seed: 115
duration: 60s
load: {rate: 50}
adversaries:
  - {replicas: [2, 3, 4, 5], behavior: disrupt, from: 5s}
