# bridged-partition.yaml, on links that carry less than twice what its bridge must relay.
name: slow-bridge
seed: 31
duration: 56s
events:
  - {at: 5s, set_network: {delay: 10ms, node_mbit_s: 15}}
  - {at: 10s, partition: [[0, 1, 2, 3, 4, 5], [7, 8, 9, 10, 11, 12]]}
  - {at: 55s, heal: true}
