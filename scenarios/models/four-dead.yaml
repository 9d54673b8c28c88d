# Every commit needs all nine remaining replicas, so one slip loses it.
name: four-dead
seed: 32
duration: 180s
events:
  - {at: 0s, kill: [3, 6, 9, 12]}
