# At peak load, four replicas back wrong answers and send the costliest known messages to peers and clients.
# Without the last line, the same replicas cast the same votes and send no such messages.
name: exhaust
seed: 116
duration: 60s
adversaries:
  - {replicas: [3, 6, 9, 12], behavior: collude}
  - {replicas: [3, 6, 9, 12], behavior: exhaust}
