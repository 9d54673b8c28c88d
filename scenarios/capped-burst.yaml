# Every node is capped at 10 Mbit/s, and a burst saturates the links for about 15 s.
name: capped-burst
seed: 33
duration: 120s
events:
  - {at: 0s, set_network: {node_mbit_s: 10}}
  - {at: 20s, burst: 1000}
