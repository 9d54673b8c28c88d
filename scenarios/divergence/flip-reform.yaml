# One replica flips its verdicts for 30 s, and then reforms.
name: flip-reform
seed: 37
duration: 120s
adversaries:
  - {replicas: [6], behavior: flip, from: 20s, until: 50s}
