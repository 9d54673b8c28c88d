# Two of a family's three members flip their verdicts, and then reform.
name: flip-majority
seed: 38
duration: 120s
adversaries:
  - {replicas: [4, 5], behavior: flip, from: 20s, until: 50s}
