# Four replicas time their votes to delay every decision.
name: four-late
seed: 35
duration: 180s
adversaries:
  - {replicas: [3, 6, 9, 12], behavior: late}
