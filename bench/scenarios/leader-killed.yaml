# The same peak. Replica 0, SmartBFT's first leader, dies while the burst's votes arrive.
name: leader-killed
seed: 511
duration: 7s
events:
  - {at: 2s, burst: 2000}
  - {at: 4s, kill: [0]}
