# The waits of rules version 3 on real processes

[hard-claims](hard-claims.md) chose the hedging schedule in virtual time. These runs check it on real processes, against the release
(`520f76f`, which is `4aa2214` with the scenario keys for recorded answers). No run broke a promise or left a claim undecided.

| recorded answers, 10 minutes | target | release | now | result |
|---|---|---|---|---|
| healthy, p99 | 6.5 s | 7.39 to 7.71 s | 6.34 to 6.86 s, median 6.49 | met in three of six runs |
| healthy, payable; calls | 95%; 22 | 95.6% to 95.8%; 22.0 | 95.6% to 96.2%; 21.9 | met |
| four dead, p99 | 7.2 s | 7.48 to 7.94 s | 6.77 to 7.08 s | met |
| four dead, payable | 93% | 92.9% to 93.1% | 92.4% to 93.6% | **missed** in five of six runs, and 0.4 points lower on equal seeds |
| `fast`, p99; calls | 5 s; 46 | 5.62 to 6.07 s; 41 | 4.56 to 4.90 s; 45.5 | met |
| `calls_per_ballot: 8`, p99; calls | 4 s | | 4.03 to 4.11 s; 102 | **missed** narrowly |
| healthy, wrong commits in 19,546 claims of equal seeds | no more | 269 | 281 | **missed**; higher on each seed, and the cause is not isolated |

With four dead replicas, the longest wait of a run is 11.2 to 15.7 s, against 9.9 to 11.3 s in the release. On the equal seeds, 2 to 7 claims a run aborted with
`insufficient_votes`, and none did in the release. That was not investigated.

No released scenario was to become over 0.3 s slower. Three miss that: `four-poison` by being 0.31 and 0.33 s slower, `four-late` 0.25 and 0.96 s, and
`disrupt-late` 0.10, 0.51 and −0.80 s. Their slowest claims wait for a whole window, so the [proved margin](proved-margin.md) is the probable cause.

## Method

The command is `quorate bench FILE --via http --json --seed N`. The `trace` rows set `models.trace` to the
[recorded answers](../docs/benchmarking.md#recorded-answers), and `amendment_fraction: 0` unless they say "amendments". The dead replicas are 3, 6, 9 and 12,
and "8 calls" is `hedging: fast` with `calls_per_ballot: 8`. Waits are in seconds, and shares are percentages of the submitted attempts, or of the claim IDs for "payable".

Except in the last section, each run was alone on a virtual machine with 8 AMD EPYC vCPUs. The runs of 10 minutes ran at the same time on different machines.
In the shorter ones, both builds of a seed used one machine in turn. `9f51642` later changed when a node has spare capacity for a hedge, and only the last section includes it.

## Runs of 10 minutes

The rows `fast` and "8 calls" of `a7dba07` failed: nodes [stopped hedging by mistake](hard-claims.md#what-went-wrong). Two trials of 2 minutes on a busy machine had given 5.69 and 4.80 s.

| scenario | build | seed | p50 | p99 | max | semantic | payable | wrong | calls | model-seconds | cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| trace, 8 calls | a7dba07 | 9101 | 2.18 | 7.51 | 9.7 | 96.4 | 96.4 | 1.44 | 86.9 | 93.4 | 4.1 |
| trace, 8 calls | a7dba07 | 9102 | 2.06 | 7.38 | 9.7 | 96.4 | 96.4 | 1.57 | 87.4 | 92.2 | 3.9 |
| trace, 8 calls | a7dba07 | 9103 | 2.24 | 7.13 | 9.8 | 96.3 | 96.3 | 1.62 | 84.9 | 90.4 | 4.7 |
| trace, fast | release | 9101 | 2.58 | 6.07 | 9.4 | 96.5 | 96.5 | 1.40 | 41.6 | 53.1 | 4.2 |
| trace, fast | release | 9102 | 2.56 | 5.62 | 9.4 | 96.4 | 96.4 | 1.54 | 41.3 | 52.5 | 4.4 |
| trace, fast | release | 9103 | 2.57 | 5.96 | 9.4 | 96.1 | 96.1 | 1.56 | 41.2 | 52.2 | 4.7 |
| trace, fast | a7dba07 | 9101 | 2.29 | 5.80 | 9.5 | 96.6 | 96.6 | 1.47 | 43.4 | 59.3 | 5.0 |
| trace, fast | a7dba07 | 9102 | 2.28 | 5.67 | 9.8 | 96.3 | 96.3 | 1.52 | 43.6 | 59.1 | 5.0 |
| trace, fast | a7dba07 | 9103 | 2.21 | 5.33 | 8.6 | 96.2 | 96.2 | 1.67 | 44.0 | 59.4 | 3.9 |
| hard-claims/fast | a7dba07 | 9101 | 2.25 | 4.46 | 8.2 | 95.0 | 91.9 | 0.96 | 44.9 | 59.8 | 4.0 |
| hard-claims/four-dead | a7dba07 | 9101 | 3.66 | 6.05 | 9.7 | 92.2 | 89.3 | 0.62 | 21.9 | 33.2 | 2.6 |
| hard-claims/healthy | a7dba07 | 9101 | 3.67 | 5.97 | 8.2 | 95.2 | 92.2 | 1.08 | 21.9 | 39.1 | 4.9 |
| trace, healthy | release | 9101 | 3.74 | 7.65 | 9.4 | 95.8 | 95.8 | 1.29 | 22.1 | 39.2 | 4.8 |
| trace, healthy | release | 9102 | 3.75 | 7.71 | 9.4 | 95.7 | 95.7 | 1.32 | 22.0 | 38.9 | 4.3 |
| trace, healthy | release | 9103 | 3.71 | 7.39 | 9.4 | 95.6 | 95.6 | 1.52 | 21.8 | 38.3 | 4.5 |
| trace, healthy | a7dba07 | 9101 | 3.69 | 6.86 | 9.8 | 95.9 | 95.9 | 1.32 | 21.9 | 39.8 | 5.4 |
| trace, healthy | a7dba07 | 9102 | 3.60 | 6.58 | 9.8 | 96.0 | 96.0 | 1.43 | 21.9 | 39.5 | 4.9 |
| trace, healthy | a7dba07 | 9103 | 3.58 | 6.34 | 9.7 | 95.6 | 95.6 | 1.56 | 21.9 | 39.2 | 4.4 |
| trace, healthy, amendments | a7dba07 | 9101 | 3.60 | 6.58 | 9.9 | 96.0 | 92.9 | 1.39 | 21.9 | 39.7 | 4.4 |
| trace, healthy, amendments | a7dba07 | 9102 | 3.61 | 6.64 | 9.7 | 95.9 | 92.2 | 1.39 | 21.9 | 39.5 | 4.6 |
| trace, healthy, amendments | a7dba07 | 9103 | 3.58 | 6.46 | 9.7 | 95.5 | 91.8 | 1.49 | 21.9 | 39.2 | 4.2 |
| trace, four dead | release | 9101 | 3.96 | 7.94 | 11.3 | 92.9 | 92.9 | 1.16 | 20.5 | 32.0 | 2.6 |
| trace, four dead | release | 9102 | 3.94 | 7.80 | 9.9 | 92.9 | 92.9 | 1.38 | 20.4 | 31.6 | 3.1 |
| trace, four dead | release | 9103 | 3.94 | 7.48 | 9.9 | 93.1 | 93.1 | 1.43 | 20.3 | 31.2 | 2.9 |
| trace, four dead | a7dba07 | 9101 | 3.70 | 7.08 | 15.7 | 92.4 | 92.4 | 1.10 | 21.9 | 34.0 | 2.7 |
| trace, four dead | a7dba07 | 9102 | 3.64 | 6.95 | 15.1 | 92.4 | 92.4 | 1.33 | 21.9 | 33.6 | 2.7 |
| trace, four dead | a7dba07 | 9103 | 3.64 | 6.86 | 11.4 | 92.9 | 92.9 | 1.38 | 21.9 | 33.3 | 3.4 |
| trace, four dead, amendments | a7dba07 | 9101 | 3.69 | 7.12 | 13.6 | 92.6 | 89.6 | 1.13 | 21.9 | 33.9 | 3.0 |
| trace, four dead, amendments | a7dba07 | 9102 | 3.67 | 7.06 | 12.9 | 92.4 | 88.8 | 1.36 | 21.9 | 33.6 | 3.0 |
| trace, four dead, amendments | a7dba07 | 9103 | 3.62 | 6.81 | 10.9 | 92.8 | 89.1 | 1.37 | 21.9 | 33.4 | 2.7 |

These runs followed the repair.

| scenario | build | seed | p50 | p99 | max | semantic | payable | wrong | calls | model-seconds | cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| trace, 8 calls | 4170cc0 | 9101 | 1.82 | 4.11 | 6.9 | 96.5 | 96.5 | 1.44 | 102.0 | 104.3 | 4.1 |
| trace, 8 calls | 4170cc0 | 9102 | 1.80 | 4.08 | 9.7 | 96.3 | 96.3 | 1.48 | 102.0 | 103.9 | 3.8 |
| trace, 8 calls | 4170cc0 | 9103 | 1.81 | 4.03 | 5.6 | 96.3 | 96.3 | 1.58 | 102.5 | 103.8 | 4.6 |
| trace, fast | 4170cc0 | 9101 | 2.16 | 4.90 | 9.7 | 96.5 | 96.5 | 1.41 | 45.5 | 61.4 | 3.9 |
| trace, fast | 4170cc0 | 9102 | 2.15 | 4.76 | 9.0 | 96.3 | 96.3 | 1.52 | 45.5 | 61.1 | 4.4 |
| trace, fast | 4170cc0 | 9103 | 2.14 | 4.56 | 9.7 | 96.2 | 96.2 | 1.64 | 45.5 | 60.8 | 4.1 |
| hard-claims/fast | 4170cc0 | 9101 | 2.22 | 4.20 | 6.5 | 95.0 | 91.9 | 0.97 | 45.5 | 60.3 | 4.5 |
| trace, healthy | 4170cc0 | 9104 | 3.58 | 6.54 | 9.7 | 95.7 | 95.7 | 1.27 | 21.9 | 39.6 | 4.2 |
| trace, healthy | 4170cc0 | 9105 | 3.61 | 6.43 | 9.7 | 96.1 | 96.1 | 1.59 | 21.9 | 39.7 | 4.2 |
| trace, healthy | 4170cc0 | 9106 | 3.57 | 6.43 | 9.6 | 96.2 | 96.2 | 1.31 | 21.9 | 39.3 | 4.0 |
| trace, four dead | 4170cc0 | 9104 | 3.67 | 6.96 | 14.5 | 92.6 | 92.6 | 1.08 | 21.9 | 33.7 | 2.8 |
| trace, four dead | 4170cc0 | 9105 | 3.66 | 6.77 | 12.8 | 92.9 | 92.9 | 1.32 | 21.9 | 33.8 | 2.6 |
| trace, four dead | 4170cc0 | 9106 | 3.62 | 6.84 | 11.2 | 93.6 | 93.6 | 1.15 | 21.9 | 33.6 | 2.4 |

## Shorter runs

Scenarios of 180 s ran for 150 s, and the others for their own duration.

| scenario | build | seed | p50 | p99 | max | semantic | payable | wrong | calls | model-seconds | cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| adversaries/disrupt-late | release | 9111 | 9.71 | 10.26 | 10.5 | 94.0 | 94.0 | 0.00 | 19.7 | 35.6 | 6.4 |
| adversaries/disrupt-late | release | 9112 | 9.61 | 9.88 | 10.7 | 93.3 | 93.3 | 0.00 | 20.0 | 35.8 | 6.2 |
| adversaries/disrupt-late | release | 9113 | 9.93 | 11.32 | 11.9 | 93.5 | 93.5 | 0.00 | 19.7 | 35.4 | 6.4 |
| adversaries/disrupt-late | 372f123 | 9111 | 10.01 | 10.36 | 11.0 | 94.7 | 91.7 | 0.00 | 18.2 | 34.6 | 6.2 |
| adversaries/disrupt-late | 372f123 | 9112 | 9.97 | 10.39 | 11.0 | 93.7 | 90.7 | 0.00 | 18.4 | 34.7 | 6.2 |
| adversaries/disrupt-late | 372f123 | 9113 | 10.14 | 10.52 | 10.7 | 93.9 | 90.2 | 0.00 | 18.0 | 34.3 | 6.4 |
| hard-claims/jump | 372f123 | 9111 | 3.64 | 6.41 | 8.4 | 93.9 | 91.6 | 1.52 | 22.6 | 39.9 | 4.9 |
| hard-claims/poison | 372f123 | 9111 | 5.12 | 9.92 | 10.1 | 80.9 | 78.4 | 0.69 | 22.9 | 40.9 | 5.0 |
| models/fast | release | 9111 | 2.16 | 3.39 | 4.1 | 99.8 | 99.8 | 0.00 | 32.7 | 41.2 | 4.1 |
| models/fast | release | 9112 | 2.18 | 3.31 | 5.2 | 99.9 | 99.9 | 0.00 | 33.1 | 41.2 | 4.2 |
| models/fast | release | 9113 | 2.19 | 3.36 | 4.2 | 99.7 | 99.7 | 0.00 | 32.9 | 41.2 | 4.6 |
| models/fast | 372f123 | 9111 | 1.81 | 3.15 | 4.8 | 99.9 | 96.9 | 0.00 | 39.8 | 49.0 | 3.9 |
| models/fast | 372f123 | 9112 | 1.82 | 3.22 | 4.1 | 99.9 | 96.7 | 0.00 | 39.7 | 49.0 | 4.1 |
| models/fast | 372f123 | 9113 | 1.83 | 3.27 | 5.4 | 99.6 | 96.1 | 0.00 | 39.9 | 49.2 | 4.1 |
| models/four-dead-drift | release | 9111 | 4.30 | 8.55 | 9.4 | 81.7 | 81.7 | 0.00 | 21.8 | 30.9 | 2.7 |
| models/four-dead-drift | release | 9112 | 4.35 | 8.86 | 9.4 | 79.8 | 79.8 | 0.00 | 21.8 | 30.9 | 3.2 |
| models/four-dead-drift | release | 9113 | 4.29 | 8.95 | 9.4 | 80.0 | 80.0 | 0.00 | 21.7 | 30.6 | 3.1 |
| models/four-dead-drift | 372f123 | 9111 | 4.12 | 8.20 | 9.9 | 81.1 | 78.9 | 0.00 | 22.4 | 31.8 | 2.7 |
| models/four-dead-drift | 372f123 | 9112 | 4.17 | 8.91 | 9.7 | 79.8 | 77.2 | 0.00 | 22.4 | 31.7 | 2.6 |
| models/four-dead-drift | 372f123 | 9113 | 4.19 | 8.96 | 9.7 | 80.3 | 77.5 | 0.00 | 22.3 | 31.6 | 3.2 |
| models/four-late | release | 9111 | 9.54 | 9.91 | 10.1 | 94.0 | 94.0 | 0.00 | 20.6 | 36.1 | 5.9 |
| models/four-late | release | 9112 | 9.43 | 9.65 | 9.8 | 94.2 | 94.2 | 0.00 | 20.8 | 36.3 | 5.2 |
| models/four-late | 372f123 | 9111 | 9.82 | 10.16 | 10.9 | 94.8 | 92.0 | 0.00 | 19.8 | 35.5 | 5.8 |
| models/four-late | 372f123 | 9112 | 9.75 | 10.61 | 11.2 | 94.6 | 91.4 | 0.00 | 19.9 | 35.6 | 5.2 |
| models/four-poison | release | 9111 | 5.49 | 9.41 | 9.5 | 82.6 | 82.6 | 0.00 | 24.6 | 39.6 | 4.3 |
| models/four-poison | release | 9112 | 5.49 | 9.41 | 9.5 | 83.1 | 83.1 | 0.00 | 25.0 | 40.1 | 4.0 |
| models/four-poison | 372f123 | 9111 | 5.49 | 9.74 | 10.1 | 82.6 | 80.2 | 0.00 | 23.0 | 38.5 | 4.3 |
| models/four-poison | 372f123 | 9112 | 5.46 | 9.72 | 10.7 | 83.7 | 80.6 | 0.00 | 23.0 | 38.7 | 3.7 |
| models/outage | release | 9111 | 16.55 | 63.58 | 64.9 | 96.9 | 99.7 | 0.00 | 25.5 | 37.3 | 3.0 |
| models/outage | 372f123 | 9111 | 16.35 | 63.67 | 65.8 | 97.1 | 96.7 | 0.00 | 17.0 | 31.7 | 3.1 |
| models/slots | release | 9112 | 29.85 | 100.08 | 105.8 | 99.8 | 99.8 | 0.00 | 24.7 | 115.1 | 5.1 |
| models/slots | 372f123 | 9112 | 29.17 | 94.18 | 101.3 | 99.7 | 98.7 | 0.00 | 19.8 | 142.8 | 3.8 |
| models/unhedged | release | 9111 | 3.13 | 7.49 | 8.2 | 99.6 | 99.6 | 0.00 | 14.0 | 31.5 | 4.3 |
| models/unhedged | release | 9112 | 3.14 | 8.15 | 9.3 | 99.8 | 99.8 | 0.00 | 13.9 | 31.6 | 4.2 |
| models/unhedged | 372f123 | 9111 | 3.12 | 7.54 | 8.2 | 99.6 | 96.7 | 0.00 | 13.4 | 31.1 | 4.1 |
| models/unhedged | 372f123 | 9112 | 3.16 | 8.08 | 8.3 | 99.8 | 96.6 | 0.00 | 13.3 | 31.2 | 4.4 |
| overhead | release | 9111 | 0.68 | 0.75 | 1.3 | 99.8 | 99.8 | 0.00 | 13.1 | 6.6 | 3.7 |
| overhead | release | 9112 | 0.68 | 0.73 | 0.7 | 100.0 | 100.0 | 0.00 | 13.0 | 6.5 | 3.5 |
| overhead | release | 9113 | 0.72 | 0.99 | 1.4 | 99.7 | 99.7 | 0.00 | 13.2 | 6.6 | 4.3 |
| overhead | 372f123 | 9111 | 0.66 | 0.73 | 1.3 | 99.8 | 99.8 | 0.00 | 14.0 | 6.5 | 3.6 |
| overhead | 372f123 | 9112 | 0.66 | 0.73 | 0.8 | 100.0 | 100.0 | 0.00 | 14.0 | 6.5 | 3.5 |
| overhead | 372f123 | 9113 | 0.69 | 0.94 | 1.3 | 99.7 | 99.7 | 0.00 | 13.5 | 6.6 | 4.2 |
| models/fast | 4170cc0 | 9111 | 1.80 | 3.08 | 4.3 | 99.8 | 96.8 | 0.00 | 40.0 | 49.1 | 3.7 |
| models/fast | 4170cc0 | 9112 | 1.84 | 3.04 | 3.8 | 99.9 | 96.7 | 0.00 | 39.9 | 49.2 | 4.6 |
| models/fast | 4170cc0 | 9113 | 1.83 | 3.13 | 4.0 | 99.6 | 96.1 | 0.00 | 40.1 | 49.4 | 4.1 |
| hard-claims/burst | 58fa221 | 9111 | 4.03 | 6.80 | 8.3 | 94.5 | 93.2 | 1.43 | 21.8 | 38.7 | 4.5 |
| hard-claims/burst | 58fa221 | 9112 | 5.38 | 6.97 | 10.1 | 95.0 | 94.0 | 1.09 | 21.9 | 38.9 | 4.8 |
| hard-claims/burst | 58fa221 | 9113 | 5.15 | 7.51 | 9.2 | 95.0 | 93.8 | 1.33 | 21.9 | 38.8 | 5.0 |
| peak | release | 9111 | 4.53 | 6.54 | 8.7 | 99.7 | 99.7 | 0.00 | 18.2 | 34.3 | 4.6 |
| peak | release | 9112 | 6.33 | 8.74 | 10.7 | 99.8 | 99.8 | 0.00 | 17.5 | 34.3 | 5.2 |
| peak | release | 9113 | 4.38 | 6.53 | 8.9 | 99.8 | 99.8 | 0.00 | 17.8 | 33.9 | 4.3 |
| peak | 58fa221 | 9111 | 4.38 | 6.11 | 9.4 | 99.7 | 98.3 | 0.00 | 16.3 | 32.7 | 4.4 |
| peak | 58fa221 | 9112 | 4.79 | 6.81 | 9.1 | 99.7 | 98.7 | 0.00 | 16.0 | 32.6 | 4.9 |
| peak | 58fa221 | 9113 | 3.80 | 5.80 | 7.9 | 99.8 | 98.4 | 0.00 | 15.9 | 32.4 | 4.5 |

In `hard-claims/jump`, calibration raised the family's baseline 6.7 s after the jump. It also raised an unchanged family's baseline for some seconds, once there and once in
`hard-claims/healthy`. No replica became abstaining in any run of rules version 3.

## Alternating runs on one machine

These six scenarios ran side by side for 100 s on 32 AMD EPYC vCPUs, with their data in memory, and the builds alternated. The host delayed the release's runs of seed 9121.
Runs this short exceed 22 calls, probably because each node starts with a full budget.

| scenario | build | seed | p50 | p99 | max | semantic | payable | wrong | calls | model-seconds | cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| models/four-dead | release | 9121 | 3.97 | 6.16 | 9.4 | 93.5 | 93.5 | 0.00 | 19.9 | 28.3 | 2.5 |
| models/four-dead | release | 9122 | 3.98 | 5.90 | 9.3 | 93.9 | 93.9 | 0.00 | 20.2 | 28.7 | 2.5 |
| models/four-dead | release | 9123 | 4.01 | 5.82 | 8.7 | 94.3 | 94.3 | 0.00 | 19.9 | 28.6 | 2.5 |
| models/four-dead | 1d44501 | 9121 | 3.56 | 5.86 | 9.7 | 93.6 | 90.9 | 0.00 | 22.4 | 30.3 | 2.4 |
| models/four-dead | 1d44501 | 9122 | 3.57 | 5.87 | 9.8 | 93.9 | 90.7 | 0.00 | 22.3 | 30.3 | 2.4 |
| models/four-dead | 1d44501 | 9123 | 3.56 | 5.70 | 8.7 | 94.3 | 91.4 | 0.00 | 22.3 | 30.5 | 2.4 |
| models/healthy | release | 9121 | 3.10 | 4.88 | 8.3 | 99.6 | 99.6 | 0.00 | 17.1 | 32.7 | 4.3 |
| models/healthy | release | 9122 | 3.07 | 4.59 | 6.6 | 99.7 | 99.7 | 0.00 | 17.5 | 33.1 | 4.1 |
| models/healthy | release | 9123 | 3.08 | 4.77 | 6.1 | 99.5 | 99.5 | 0.00 | 17.4 | 33.2 | 4.2 |
| models/healthy | 1d44501 | 9121 | 3.06 | 4.96 | 7.7 | 99.6 | 96.8 | 0.00 | 15.5 | 31.9 | 4.0 |
| models/healthy | 1d44501 | 9122 | 3.05 | 4.81 | 7.4 | 99.8 | 96.4 | 0.00 | 15.9 | 32.3 | 3.8 |
| models/healthy | 1d44501 | 9123 | 3.07 | 4.83 | 5.5 | 99.6 | 96.6 | 0.00 | 16.0 | 32.3 | 4.0 |
| peak | release | 9121 | 4.21 | 6.42 | 8.9 | 99.8 | 99.8 | 0.00 | 18.3 | 35.2 | 4.8 |
| peak | release | 9122 | 3.39 | 5.32 | 7.8 | 99.6 | 99.6 | 0.00 | 17.6 | 33.8 | 4.4 |
| peak | release | 9123 | 3.41 | 5.25 | 6.5 | 99.7 | 99.7 | 0.00 | 17.7 | 33.7 | 4.5 |
| peak | 1d44501 | 9121 | 3.42 | 5.29 | 7.7 | 99.7 | 98.8 | 0.00 | 16.8 | 32.8 | 4.3 |
| peak | 1d44501 | 9122 | 3.36 | 5.28 | 7.6 | 99.6 | 98.5 | 0.00 | 16.5 | 32.6 | 4.2 |
| peak | 1d44501 | 9123 | 3.36 | 5.22 | 7.7 | 99.7 | 98.6 | 0.00 | 17.0 | 32.6 | 4.2 |
| trace, fast | release | 9121 | 2.41 | 5.26 | 8.5 | 96.6 | 96.6 | 1.34 | 39.0 | 50.1 | 4.1 |
| trace, fast | release | 9122 | 2.45 | 5.91 | 9.3 | 96.8 | 96.8 | 1.52 | 40.1 | 52.1 | 4.0 |
| trace, fast | release | 9123 | 2.44 | 5.98 | 8.0 | 96.6 | 96.6 | 1.60 | 39.6 | 51.6 | 3.9 |
| trace, fast | 1d44501 | 9121 | 2.01 | 4.54 | 4.9 | 96.3 | 96.3 | 1.34 | 45.5 | 58.9 | 3.8 |
| trace, fast | 1d44501 | 9122 | 2.07 | 4.73 | 8.2 | 96.6 | 96.6 | 1.42 | 45.6 | 60.8 | 3.8 |
| trace, fast | 1d44501 | 9123 | 2.07 | 4.89 | 6.1 | 96.7 | 96.7 | 1.60 | 45.5 | 60.6 | 3.8 |
| trace, healthy | release | 9121 | 3.40 | 7.29 | 9.3 | 96.3 | 96.3 | 1.15 | 21.0 | 37.5 | 4.3 |
| trace, healthy | release | 9122 | 3.59 | 7.14 | 8.4 | 96.2 | 96.2 | 1.42 | 21.6 | 38.7 | 4.1 |
| trace, healthy | release | 9123 | 3.53 | 7.36 | 9.3 | 95.8 | 95.8 | 1.41 | 21.4 | 38.7 | 4.1 |
| trace, healthy | 1d44501 | 9121 | 3.26 | 5.83 | 7.3 | 96.2 | 96.2 | 1.15 | 22.2 | 39.1 | 4.0 |
| trace, healthy | 1d44501 | 9122 | 3.37 | 6.30 | 8.4 | 96.4 | 96.4 | 1.61 | 22.4 | 40.2 | 3.8 |
| trace, healthy | 1d44501 | 9123 | 3.30 | 6.37 | 7.4 | 96.5 | 96.5 | 1.60 | 22.4 | 40.1 | 3.9 |
| trace, four dead | release | 9121 | 3.92 | 8.21 | 9.4 | 93.0 | 93.0 | 1.06 | 20.2 | 31.2 | 2.5 |
| trace, four dead | release | 9122 | 3.96 | 7.81 | 11.7 | 94.1 | 94.1 | 1.32 | 20.4 | 31.9 | 2.5 |
| trace, four dead | release | 9123 | 3.99 | 7.56 | 9.4 | 93.8 | 93.8 | 1.51 | 20.7 | 32.1 | 2.4 |
| trace, four dead | 1d44501 | 9121 | 3.62 | 7.30 | 9.7 | 92.6 | 92.6 | 0.87 | 22.5 | 33.9 | 2.4 |
| trace, four dead | 1d44501 | 9122 | 3.63 | 7.17 | 11.9 | 94.0 | 94.0 | 1.23 | 22.4 | 34.2 | 2.3 |
| trace, four dead | 1d44501 | 9123 | 3.69 | 6.76 | 8.2 | 93.3 | 93.3 | 1.51 | 22.4 | 34.3 | 2.3 |
