# Lorvane's peak rate, with one replica that lies and one that is killed.
name: demo
seed: 7
duration: 20s
adversaries:
  - {replicas: [3], behavior: flip}
events:
  - {at: 10s, kill: [8]}
