# One replica flips its verdicts for 20 s, and then reforms.
name: flip-reform
seed: 37
duration: 80s
adversaries:
  - {replicas: [6], behavior: flip, from: 10s, until: 30s}
