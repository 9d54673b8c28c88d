# An honest replica loses its disk, and recovers while three peers serve it false data.
name: false-recovery-data
seed: 112
duration: 70s
load: {rate: 50}
adversaries:
  - {replicas: [1, 6], behavior: withhold}
  - {replicas: [9], behavior: forge}
events:
  - {at: 40s, kill: [0]}
  - {at: 41s, wipe: [0]}
  - {at: 42s, start: [0]}
