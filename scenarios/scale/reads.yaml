# 20,000 quorum reads a second on skewed keys, beside the peak write rate.
name: reads
seed: 43
duration: 30s
load: {reads_per_claim: 1802}
events:
  - {at: 0s, burst: 2000}
