# Every key of a scenario, with its default. A scenario needs only the keys that it changes.
# Nodes are numbered from 0 in the order of models.families, and on across committees.
name: example
seed: 1        # Fixes the arrivals, the claims and the meaning of every answer. Only the wording is not reproducible.
duration: 120s # Arrivals end then, and the run waits for the outstanding decisions.
committees: 1  # Each has all the families.
expiry: 0s     # That of node.json; 0s selects 20s. The check of promise 5 allows for any excess over that default.
eviction_delay: 0s # That of node.json; 0s selects 1h.
answer_window: 0s # The policy's answer_window_ms; 0s selects 8.5s.

load:
  rate: 11.1               # The mean of a Poisson process, per second. It does not slow down when the cluster does.
  bulk_rate: 0             # The most bulk claims per second. They have their own max_in_flight, and are in no latency figure.
  max_in_flight: 2000      # Further arrivals queue in the client, and the queueing is part of their latency.
  narrative_bytes: 1000
  duplicate_fraction: 0.02 # Arrivals that repeat an earlier claim.
  conflict_fraction: 0.005 # Arrivals that reuse an earlier ID for other content.
  amendment_fraction: 0.05 # Arrivals that amend an earlier claim.
  retry_aborted: false     # Follows an abort with the next attempt.
  retry_overloaded: false  # Repeats a submission after a 429. Its latency counts from the first try.
  reads_per_claim: 1       # The rate of quorum reads relative to rate. Each decided amendment adds one more.
  zipf_exponent: 1.1       # The skew in the choice of an earlier claim. The oldest is the most frequent.

# The reference answer approves 80% of generated claims. A divergent answer passes the checker: it has the other verdict
# (30%), a payout 5% to 40% away (50%), or another material code (20%, and whenever the drawn change is impossible).
models:
  rationale_bytes: 20000 # A node compresses this text 2.8 to 1, like a real model's prose.
  omits_usage: false     # If true, the models report no tokens.
  shared_divergence: 0   # The probability that two random families give one divergent answer, in addition to divergence.

  # max_concurrency, requests_per_minute, tokens_per_minute, request_timeout_ms and context_tokens, as in model.json.
  settings: {}

  defaults:
    divergence: 0.03       # A family's mean probability of differing in meaning from the reference answer.
    correlation: 0.5       # The share of it in which the whole family gives one answer. The rest is independent,
                           # and proportional to temperature.
    malformed_rate: 0      # The probability of a reply that is truncated, refused or fails the checker.
    amount_jitter: 0.004   # The relative standard deviation of an agreeing payout at temperature 1.
    prompt_version: v1     # It is signed into votes.
    latency: {min: 500ms, median: 2s, p99: 8s, max: 8s} # Log-normal, and clamped to min and max.
    error_persistence: 1   # The probability that a family's shared error repeats on another call or attempt for the
                           # same claim. Independent errors never persist.
    latency_persistence: 0 # The share of the variance of log-latency that repeats for the same claim and replica.
    fast_error_bias: 0     # With the value b, an independent error is 1+b times as likely in a reply that is faster
                           # than the median as in a slower one.
    slots: 0               # The calls that one replica's endpoint serves at once, while the rest queue. 0 is unlimited.

  # A family has one replica for each temperature, and can override any key of defaults.
  families:
    - {name: a, temperatures: [0.2, 0.5, 0.7, 1.0]}
    - {name: b, temperatures: [0.2, 0.7, 1.0]}
    - {name: c, temperatures: [0.2, 0.7, 1.0]}
    - {name: d, temperatures: [0.2, 0.7, 1.0]}

  # Hard claims, on which all families tend to give one wrong answer, in addition to the errors of defaults.
  difficulty:
    error_rate: 0          # The probability that a call gives that answer.
    claim_share: 0         # The share of the variance of that tendency that belongs to the claim.
    family_share: 0        # The share that belongs to the claim and the family.
    latency_share: 0       # The share of the variance of log-latency that belongs to the claim.
    latency_correlation: 0 # The correlation of that part with the claim's difficulty.

  # A JSON Lines file of recorded answers, relative to the scenario. It replaces the errors of defaults; a family's higher
  # divergence adds the difference. Each line is one problem, with an element for each replica in both arrays:
  #
  #   {"answers": [0, 0, 1, ...], "lengths": [345, 372, 434, ...]}
  #
  # In answers, 0 is correct, equal numbers are equal answers, and -1 is a malformed reply. lengths counts characters.
  # Each claim draws one line. Answer k pays 0.9^k of the reference amount or gives other reasons for a denial, and on 30%
  # of claims answer 1 has the other verdict. A replica's first call uses its own column, and each further call another
  # column of its family. A call's latency is proportional to its length, with random noise that restores the
  # distribution of defaults.latency.
  trace: ""

# docs/reference/benchmarking.md lists the behaviors. from and until are optional.
#
# adversaries:
#   - {replicas: [3], behavior: flip, from: 10s, until: 60s}

# An event has one action, and a time from the first arrival. The run lasts until its last waiver or retry event.
# Any other event that is still ahead at the last decision is dropped.
# Only a scenario with partition, heal or set_network routes node traffic through a proxy.
#
# events:
#   - {at: 0s, burst: 2000}   # New claims that arrive together.
#   - {at: 5s, set_rate: 20}
#   - {at: 10s, backup: [4]}  # Copies the data while the node is briefly frozen.
#   - {at: 20s, kill: [0, 4]} # SIGKILL.
#   - {at: 21s, wipe: [0]}    # Deletes a stopped node's data directory.
#   - {at: 21s, restore: [4]} # Puts the backup under a stopped node.
#   - {at: 30s, start: [0, 4]}
#   - {at: 40s, pause: [1]}   # SIGSTOP.
#   - {at: 45s, resume: [1]}  # SIGCONT.
#   # Silences the links between the groups. Clients and unlisted nodes reach everyone.
#   - {at: 50s, partition: [[0, 1], [2, 3, 4]]}
#   - {at: 55s, heal: true}
#   # A one-way delay, a random addition to it, and a limit on each node in each direction.
#   - {at: 60s, set_network: {delay: 40ms, jitter: 5ms, node_mbit_s: 100}}
#   # Takes any key of defaults but slots. Numbers change linearly over ramp, and members one after another over rollout.
#   - {at: 70s, set_family: {name: a, divergence: 0.25, ramp: 10s, rollout: 10s}}
#   - {at: 90s, set_family: {name: b, outage: true}} # Every call fails at once.
#   - {at: 95s, add_waiver: {replicas: [4, 5], dissent: false}} # As quorate admin add-waiver.
#   - {at: 110s, remove_waiver: [4, 5]}
#   - {at: 130s, retry: true} # As quorate retry. Later events wait until its attempts are decided.
