# The longest known wait: four replicas disrupt ordering, and vote only after the answer window.
name: disrupt-late
seed: 116
duration: 60s
load: {rate: 50}
adversaries:
  - {replicas: [2, 3, 4, 5], behavior: disrupt, from: 5s}
  - {replicas: [2, 3, 4, 5], behavior: late, from: 5s}
