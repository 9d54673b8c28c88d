# Two of a family's three members flip their verdicts, and then reform.
name: flip-majority
seed: 38
duration: 80s
adversaries:
  - {replicas: [4, 5], behavior: flip, from: 10s, until: 30s}
