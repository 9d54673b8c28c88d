# Four replicas aim their errors at calibration.
name: four-poison
seed: 34
duration: 180s
adversaries:
  - {replicas: [3, 6, 9, 12], behavior: poison}
