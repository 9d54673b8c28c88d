# Neither side of the partition has a quorum, and node 6 alone reaches both.
name: bridged-partition
seed: 31
duration: 60s
events:
  - {at: 10s, partition: [[0, 1, 2, 3, 4, 5], [7, 8, 9, 10, 11, 12]]}
  - {at: 55s, heal: true}
