# Two families return errors for 60 s, and the client retries refusals and aborts.
name: outage
seed: 37
duration: 100s
load: {retry_aborted: true}
events:
  - {at: 20s, set_family: {name: a, outage: true}}
  - {at: 20s, set_family: {name: b, outage: true}}
  - {at: 80s, set_family: {name: a, outage: false}}
  - {at: 80s, set_family: {name: b, outage: false}}
