# A burst meets endpoints of 64 slots, which need 74 s to serve it. The nodes have accepted the
# burst before they can know that, so the claims are decided late instead of aborting.
name: slots
seed: 36
duration: 120s
load: {max_in_flight: 4000}
models: {defaults: {slots: 64}}
events:
  - {at: 20s, burst: 2000}
