# Two committees of 13, each with half of the histories.
name: two-committees
seed: 42
duration: 20s
committees: 2
load: {rate: 100}
