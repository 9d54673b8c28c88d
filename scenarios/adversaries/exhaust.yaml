# At peak load, four replicas send the costliest known messages to peers and clients, and back the wrong
# answers of a drifted family. Without the exhaust line they cast the same votes and send no such messages.
name: exhaust
seed: 116
duration: 60s
adversaries:
  - {replicas: [3, 6, 9, 12], behavior: exhaust}
  - {replicas: [3, 6, 9, 12], behavior: collude}
events:
  - {at: 0s, set_family: {name: a, divergence: 0.25, prompt_version: v2}}
