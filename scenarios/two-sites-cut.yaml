# Two of three sites lose their link. Nodes 9 to 12, the third site, reach both.
name: two-sites-cut
seed: 32
duration: 150s
events:
  - {at: 30s, partition: [[0, 1, 2, 3, 4], [5, 6, 7, 8]]}
  - {at: 140s, heal: true}
