# capacity.yaml for four committees of 13. Compare the two with --cluster, at the same rate per committee.
name: four-committees
seed: 19
duration: 40s
committees: 4
load: {rate: 4000, max_in_flight: 50000}
