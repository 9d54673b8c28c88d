# Two replicas lie in every answer to a client, and two disperse no rationale and serve corrupt shards.
name: archive
seed: 131
duration: 120s
load: {rate: 40}
adversaries:
  - {replicas: [3, 6], behavior: forge}
  - {replicas: [9, 12], behavior: withhold}
