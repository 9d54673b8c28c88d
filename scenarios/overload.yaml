# Five times the capacity of 13 nodes on 32 cores. Override the rate with --rate on another machine.
name: overload
seed: 29
duration: 40s
load: {rate: 20000, max_in_flight: 200000, reads_per_claim: 0.2}
