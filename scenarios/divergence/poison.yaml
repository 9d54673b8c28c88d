# Four poison replicas in the worst placement found: the honest ones left are those that diverge most.
name: poison
seed: 40
duration: 120s
load: {rate: 50}
models: {rationale_bytes: 500}
adversaries:
  - {replicas: [0, 4, 7, 10], behavior: poison}
