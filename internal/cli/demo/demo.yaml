# Lorvane's peak rate, with one replica that lies and one that is killed and restarted.
name: demo
seed: 7
duration: 20s
adversaries:
  - {replicas: [3], behavior: flip}
events:
  - {at: 9s, kill: [8]}
  - {at: 17s, start: [8]}
