# Lorvane's peak with 2,000 claims in flight: ../../scenarios/peak.yaml, shortened.
name: peak
seed: 501
duration: 7s
events:
  - {at: 2s, burst: 2000}
