# The waits of rules version 3 on real processes

## The final build

These runs compare `6c3029e`, which includes [hedges-and-dissent](hedges-and-dissent.md), with the release (`520f76f`). No run broke a promise or left a claim undecided,
and no replica of `6c3029e` became abstaining. The release's figures in this table are its [earlier runs](#runs-of-10-minutes), on other machines and with data on disks.

| recorded answers, 10 minutes | target | release | `6c3029e` | result |
|---|---|---|---|---|
| healthy, p99 | 6.5 s | 7.39 to 7.71 s | 6.23 to 6.53 s, median 6.40 | met in five of six runs |
| healthy, payable; calls | 95%; 22 | 95.6% to 95.8%; 22.0 | 95.3% to 95.6%; 21.92 to 21.96 | met |
| four dead, p99 | 7.2 s | 7.48 to 7.94 s | 6.78 to 6.98 s | met |
| four dead, payable | 93% | 92.9% to 93.1% | 93.1% to 93.3% | met |
| `fast`, p99; calls | 5 s; 46 | 5.62 to 6.07 s; 41 | 4.60 to 4.82 s; 45.5 | met |
| `fast` with `calls_per_ballot: 10`, p99; calls | 4 s | | 4.28 to 4.36 s; 122 | **missed** |
| healthy, wrong commits in 19,546 claims of equal seeds | no more | 269 | 261 | met |

Ten calls a ballot were slower than the eight of `4170cc0`, which gave 4.03 to 4.11 s. A node withholds hedges beyond the load that its endpoint has shown that it serves.
With `initial_admission_limit: 500`, which lifts that bound, `40cc0b2` had 3.64, 3.73 and 3.74 s with 126 to 128 calls. Those three runs of 500 s shared 12 vCPUs, on seeds 9301 to 9303.
With four dead replicas, the longest wait of a run is 9.6 to 10.5 s, and one of 19,552 claims aborted with `insufficient_votes`.

No released scenario was to become over 0.3 s slower. `four-late` **misses** that on every seed. The host delayed the release's runs of seed 9211
(its vCPUs waited 212 s in all, against 1 s on the other seeds), so that column favors `6c3029e`. In three further pairs of 150 s on a shared machine, with 5 vCPUs for each build,
`four-late` was 0.05, 0.63 and 0.17 s slower, and its median 0.16 to 0.17 s. The rest is probably the cold start: a new cluster admits only six claims until its models reply.

| change of the p99 (s) | 9211 | 9212 | 9213 |
|---|---|---|---|
| models/four-late | +0.75 | +0.63 | +0.85 |
| models/healthy | +0.09 | +0.24 | +0.25 |
| models/four-poison | +0.12 | +0.19 | +0.20 |
| adversaries/disrupt-late | −3.13 | −0.08 | 0.00 |
| overhead | −0.30 | −0.07 | −0.03 |
| peak | −2.28 | −0.07 | −0.13 |
| models/four-dead-drift | −0.10 | −0.06 | −0.20 |

`four-poison` had 2,735 semantic commits in 3,312 claims, against 2,751 in the release, which made one of the liars abstaining in two runs.
`four-late` had 3,174 against 3,117. In `hard-claims/jump`, calibration changed the family's baseline 10 s after the jump, and no other family's.

The command and the units are those under [Method](#method). Seven clusters ran at once on 32 AMD EPYC vCPUs, which were 20% to 24% idle, with their data in memory.
The builds alternated three times. The release's seven scenarios ran side by side, while those of `6c3029e` ran two at a time beside five `trace` runs of 600 s.
`disrupt-late` and `overhead` ran for 60 s, the other compared scenarios and `outage` for 100 s, and the rest for 90 s.
The runs lack `4bddcde`, which later changed how a small call limit falls.

| scenario | build | seed | p50 | p99 | max | semantic | payable | wrong | calls | model-seconds | cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| trace, healthy | 6c3029e | 9101 | 3.62 | 6.53 | 9.5 | 95.6 | 95.6 | 1.23 | 21.96 | 41.1 | 3.6 |
| trace, healthy | 6c3029e | 9102 | 3.60 | 6.45 | 9.6 | 95.6 | 95.6 | 1.32 | 21.96 | 40.8 | 3.6 |
| trace, healthy | 6c3029e | 9103 | 3.58 | 6.26 | 9.5 | 95.3 | 95.3 | 1.46 | 21.92 | 40.5 | 3.6 |
| trace, healthy | 6c3029e | 9201 | 3.57 | 6.23 | 9.6 | 95.6 | 95.6 | 1.31 | 21.96 | 40.7 | 3.6 |
| trace, healthy | 6c3029e | 9202 | 3.57 | 6.38 | 9.5 | 95.5 | 95.5 | 1.31 | 21.95 | 40.7 | 3.6 |
| trace, healthy | 6c3029e | 9203 | 3.67 | 6.42 | 9.6 | 95.5 | 95.5 | 1.55 | 21.93 | 40.9 | 3.5 |
| trace, four dead | 6c3029e | 9101 | 3.72 | 6.98 | 10.5 | 93.3 | 93.3 | 1.15 | 21.96 | 34.1 | 2.2 |
| trace, four dead | 6c3029e | 9102 | 3.69 | 6.92 | 9.6 | 93.1 | 93.1 | 1.38 | 21.95 | 33.7 | 2.2 |
| trace, four dead | 6c3029e | 9103 | 3.65 | 6.78 | 9.6 | 93.3 | 93.3 | 1.43 | 21.93 | 33.5 | 2.2 |
| trace, fast | 6c3029e | 9101 | 2.17 | 4.82 | 7.9 | 96.6 | 96.6 | 1.41 | 45.49 | 62.2 | 3.6 |
| trace, fast | 6c3029e | 9102 | 2.14 | 4.67 | 8.2 | 96.4 | 96.4 | 1.51 | 45.51 | 61.9 | 3.5 |
| trace, fast | 6c3029e | 9103 | 2.15 | 4.60 | 7.2 | 96.2 | 96.2 | 1.61 | 45.47 | 61.6 | 3.5 |
| trace, 10 calls | 6c3029e | 9101 | 1.97 | 4.36 | 8.1 | 96.6 | 96.6 | 1.49 | 121.56 | 116.7 | 3.6 |
| trace, 10 calls | 6c3029e | 9102 | 1.93 | 4.36 | 8.1 | 96.4 | 96.4 | 1.48 | 121.53 | 116.5 | 3.5 |
| trace, 10 calls | 6c3029e | 9103 | 1.90 | 4.28 | 7.4 | 96.3 | 96.3 | 1.58 | 122.58 | 117.1 | 3.5 |
| adversaries/disrupt-late | release | 9211 | 10.21 | 13.10 | 13.9 | 94.5 | 94.5 | 0.00 | 19.42 | 35.5 | 5.6 |
| adversaries/disrupt-late | release | 9212 | 9.55 | 9.88 | 10.0 | 93.4 | 93.4 | 0.00 | 20.09 | 35.7 | 7.2 |
| adversaries/disrupt-late | release | 9213 | 9.55 | 9.85 | 10.0 | 94.2 | 94.2 | 0.00 | 19.94 | 35.9 | 7.2 |
| adversaries/disrupt-late | 6c3029e | 9211 | 9.67 | 9.97 | 10.6 | 96.3 | 92.7 | 0.00 | 17.77 | 34.0 | 6.4 |
| adversaries/disrupt-late | 6c3029e | 9212 | 9.64 | 9.80 | 10.2 | 95.2 | 92.2 | 0.00 | 18.03 | 34.3 | 6.7 |
| adversaries/disrupt-late | 6c3029e | 9213 | 9.64 | 9.85 | 10.6 | 95.7 | 92.5 | 0.00 | 17.91 | 34.3 | 6.7 |
| models/four-dead-drift | release | 9211 | 4.36 | 8.58 | 9.5 | 80.8 | 80.8 | 0.00 | 21.57 | 30.7 | 2.3 |
| models/four-dead-drift | release | 9212 | 4.29 | 8.20 | 9.4 | 78.7 | 78.7 | 0.00 | 21.77 | 30.9 | 2.2 |
| models/four-dead-drift | release | 9213 | 4.32 | 8.37 | 9.4 | 80.4 | 80.4 | 0.00 | 21.90 | 31.2 | 2.2 |
| models/four-dead-drift | 6c3029e | 9211 | 4.20 | 8.48 | 9.6 | 80.9 | 78.0 | 0.00 | 22.64 | 31.6 | 2.2 |
| models/four-dead-drift | 6c3029e | 9212 | 4.14 | 8.14 | 9.8 | 78.2 | 76.0 | 0.00 | 22.59 | 31.8 | 2.1 |
| models/four-dead-drift | 6c3029e | 9213 | 4.22 | 8.17 | 9.5 | 80.1 | 76.8 | 0.00 | 22.61 | 32.0 | 2.1 |
| models/four-late | release | 9211 | 9.38 | 9.65 | 9.8 | 94.5 | 94.5 | 0.00 | 20.62 | 35.9 | 4.0 |
| models/four-late | release | 9212 | 9.35 | 9.41 | 9.5 | 93.4 | 93.4 | 0.00 | 20.89 | 36.5 | 3.7 |
| models/four-late | release | 9213 | 9.35 | 9.41 | 9.5 | 94.5 | 94.5 | 0.00 | 20.74 | 36.5 | 3.8 |
| models/four-late | 6c3029e | 9211 | 9.53 | 10.40 | 10.9 | 96.1 | 93.2 | 0.00 | 19.38 | 34.8 | 3.5 |
| models/four-late | 6c3029e | 9212 | 9.48 | 10.04 | 10.7 | 95.0 | 92.6 | 0.00 | 19.61 | 35.3 | 3.3 |
| models/four-late | 6c3029e | 9213 | 9.50 | 10.26 | 11.0 | 96.4 | 93.1 | 0.00 | 19.37 | 35.4 | 3.3 |
| models/four-poison | release | 9211 | 5.44 | 9.43 | 9.7 | 82.6 | 82.6 | 0.00 | 24.64 | 39.6 | 4.0 |
| models/four-poison | release | 9212 | 5.55 | 9.37 | 9.4 | 81.7 | 81.7 | 0.00 | 24.79 | 40.0 | 3.7 |
| models/four-poison | release | 9213 | 5.44 | 9.37 | 9.4 | 84.8 | 84.8 | 0.00 | 24.56 | 40.0 | 3.7 |
| models/four-poison | 6c3029e | 9211 | 5.37 | 9.55 | 9.9 | 82.3 | 79.5 | 0.00 | 23.55 | 39.2 | 3.5 |
| models/four-poison | 6c3029e | 9212 | 5.53 | 9.56 | 10.8 | 81.7 | 79.3 | 0.00 | 23.49 | 39.3 | 3.4 |
| models/four-poison | 6c3029e | 9213 | 5.42 | 9.57 | 10.6 | 83.8 | 81.2 | 0.00 | 23.43 | 39.6 | 3.4 |
| models/healthy | release | 9211 | 3.12 | 4.73 | 6.0 | 99.9 | 99.9 | 0.00 | 17.01 | 32.8 | 4.0 |
| models/healthy | release | 9212 | 3.09 | 4.51 | 6.4 | 100.0 | 100.0 | 0.00 | 17.23 | 33.1 | 3.7 |
| models/healthy | release | 9213 | 3.14 | 4.83 | 6.3 | 99.7 | 99.7 | 0.00 | 17.22 | 33.3 | 3.8 |
| models/healthy | 6c3029e | 9211 | 3.06 | 4.82 | 5.4 | 100.0 | 97.0 | 0.00 | 15.78 | 32.2 | 3.6 |
| models/healthy | 6c3029e | 9212 | 3.07 | 4.75 | 6.1 | 100.0 | 97.5 | 0.00 | 16.02 | 32.6 | 3.5 |
| models/healthy | 6c3029e | 9213 | 3.10 | 5.08 | 6.3 | 99.7 | 96.6 | 0.00 | 15.81 | 32.6 | 3.5 |
| overhead | release | 9211 | 0.73 | 1.03 | 1.4 | 100.0 | 100.0 | 0.00 | 13.08 | 6.6 | 3.4 |
| overhead | release | 9212 | 0.66 | 0.78 | 1.2 | 100.0 | 100.0 | 0.00 | 13.05 | 6.5 | 3.0 |
| overhead | release | 9213 | 0.66 | 0.74 | 1.2 | 99.6 | 99.6 | 0.00 | 13.17 | 6.6 | 3.0 |
| overhead | 6c3029e | 9211 | 0.65 | 0.73 | 1.2 | 100.0 | 100.0 | 0.00 | 14.96 | 6.5 | 2.8 |
| overhead | 6c3029e | 9212 | 0.64 | 0.71 | 1.3 | 100.0 | 100.0 | 0.00 | 15.23 | 6.5 | 2.8 |
| overhead | 6c3029e | 9213 | 0.64 | 0.71 | 1.2 | 99.6 | 99.6 | 0.00 | 15.33 | 6.6 | 2.8 |
| peak | release | 9211 | 4.69 | 7.49 | 9.5 | 99.7 | 99.7 | 0.00 | 17.61 | 34.0 | 4.3 |
| peak | release | 9212 | 3.46 | 5.26 | 6.4 | 99.7 | 99.7 | 0.00 | 17.57 | 33.8 | 4.0 |
| peak | release | 9213 | 3.53 | 5.31 | 6.9 | 99.7 | 99.7 | 0.00 | 18.02 | 34.4 | 4.0 |
| peak | 6c3029e | 9211 | 3.39 | 5.21 | 7.0 | 99.7 | 98.5 | 0.00 | 16.81 | 33.0 | 3.9 |
| peak | 6c3029e | 9212 | 3.39 | 5.19 | 7.4 | 99.6 | 98.5 | 0.00 | 17.67 | 33.3 | 3.8 |
| peak | 6c3029e | 9213 | 3.40 | 5.18 | 7.0 | 99.7 | 98.8 | 0.00 | 18.21 | 33.7 | 3.7 |
| hard-claims/healthy | 6c3029e | 9211 | 3.56 | 5.82 | 7.0 | 95.2 | 92.5 | 1.12 | 22.51 | 41.0 | 3.6 |
| hard-claims/healthy | 6c3029e | 9212 | 3.54 | 6.11 | 6.9 | 94.7 | 92.4 | 0.92 | 22.66 | 41.2 | 3.5 |
| hard-claims/healthy | 6c3029e | 9213 | 3.47 | 6.02 | 8.4 | 96.1 | 93.4 | 1.08 | 22.56 | 41.0 | 3.5 |
| hard-claims/four-dead | 6c3029e | 9211 | 3.66 | 6.66 | 9.5 | 92.3 | 90.1 | 0.72 | 22.55 | 34.0 | 2.1 |
| hard-claims/four-dead | 6c3029e | 9212 | 3.62 | 7.59 | 9.7 | 92.0 | 89.2 | 0.51 | 22.58 | 34.0 | 2.2 |
| hard-claims/four-dead | 6c3029e | 9213 | 3.67 | 6.09 | 9.2 | 92.1 | 89.4 | 0.29 | 22.54 | 33.7 | 2.1 |
| hard-claims/fast | 6c3029e | 9211 | 2.20 | 4.25 | 5.0 | 95.6 | 92.9 | 1.02 | 45.41 | 61.2 | 3.5 |
| hard-claims/fast | 6c3029e | 9212 | 2.28 | 4.52 | 5.1 | 94.5 | 92.1 | 0.82 | 45.91 | 61.5 | 3.5 |
| hard-claims/fast | 6c3029e | 9213 | 2.13 | 4.05 | 6.7 | 96.3 | 93.4 | 0.88 | 45.53 | 59.9 | 3.3 |
| hard-claims/burst | 6c3029e | 9212 | 3.95 | 6.56 | 7.8 | 94.2 | 93.3 | 1.10 | 22.04 | 40.8 | 3.8 |
| hard-claims/jump | 6c3029e | 9213 | 3.60 | 6.24 | 8.4 | 96.1 | 92.9 | 0.88 | 23.12 | 41.7 | 3.5 |
| hard-claims/poison | 6c3029e | 9211 | 4.98 | 9.57 | 9.7 | 80.7 | 78.3 | 0.92 | 23.72 | 42.1 | 3.5 |
| models/fast | 6c3029e | 9211 | 1.78 | 2.91 | 4.1 | 100.0 | 97.2 | 0.00 | 39.47 | 48.1 | 3.4 |
| models/four-dead | 6c3029e | 9212 | 3.59 | 6.14 | 8.4 | 93.3 | 90.2 | 0.00 | 22.38 | 30.4 | 2.1 |
| models/outage | 6c3029e | 9213 | 17.77 | 63.24 | 66.7 | 96.9 | 96.3 | 0.00 | 19.18 | 31.4 | 2.9 |

## Earlier builds

The rest of this entry predates [hedges-and-dissent](hedges-and-dissent.md).
[hard-claims](hard-claims.md) chose the hedging schedule in virtual time. These runs check it on real processes, against the release
(`520f76f`, which is `4aa2214` with the scenario keys for recorded answers). No run broke a promise or left a claim undecided.

| recorded answers, 10 minutes | target | release | earlier builds | result |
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
[recorded answers](../docs/reference/benchmarking.md#recorded-answers), and `amendment_fraction: 0` unless they say "amendments". The dead replicas are 3, 6, 9 and 12,
and "8 calls" is `hedging: fast` with `calls_per_ballot: 8`. Waits are in seconds, and shares are percentages of the submitted attempts, or of the claim IDs for "payable".

Except in the first and the last section, each run was alone on a virtual machine with 8 AMD EPYC vCPUs. The runs of 10 minutes ran at the same time on different machines.
In the shorter ones, both builds of a seed used one machine in turn. `9f51642` later changed when a node has spare capacity for a hedge, and only those two sections include it.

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
