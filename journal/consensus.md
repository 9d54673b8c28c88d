# Slots, and when a replica proposes

This entry describes the uncertified DAG, which commit `bec2ce3` holds. [ordering.md](ordering.md) replaces it.

The commit rule is Mysticeti-C. The open decisions were how many slots a round has, when to propose,
whom to wait for, and what to hold for a peer that lies. No commit depends on the last three.

## Slots and the grace period

The first design, which commit `01d9605` holds and the later sections measure, had one slot per
round and waited up to a second for its leader. A vote needed four round intervals, and a leader
that began to stall cost one whole wait. Two changes replaced it:

- **Grace period.** Skipping a leader costs a round, so waiting 50 rounds for one never pays. Every
  missing block now gets one median round delay, at least 25 ms (10 ms in the table). The leader timeout applies only
  in a back-off, which is all that liveness needs. This made the lateness marks unnecessary.
- **A slot for every author.** A block commits by itself, without waiting for the next leader to
  reference it. The anchors of the indirect rule are still the rotating leaders alone, so the
  argument for liveness is unchanged. A round is one commit.

The table gives the p50, p99 and maximum, in ms, from an author's previous block to the delivery of
its next one, over 30 s of the virtual-time network described below.

| network | first design | grace period | and all slots |
|---|---|---|---|
| 1 to 3 ms | 82, 82, 82 | 82, 82, 82 | 62, 62, 62 |
| 1 to 40 ms | 142, 183, 195 | 177, 194, 296 | 139, 157, 296 |
| 3 sites, 40 ms one way | 211, 255, 257 | 216, 218, 219 | 173, 175, 176 |
| 5 sites, up to 110 ms | 297, 455, 516 | 234, 305, 396 | 185, 302, 491 |
| random stalls of 100 to 300 ms | 102, 513, 712 | 82, 315, 576 | 62, 286, 470 |
| 4 silent | 83, 163, 1,105 | 82, 162, 162 | 62, 62, 62 |
| 4 late by 950 ms | 82, 102, 1,942 | 82, 102, 102 | 62, 62, 62 |
| 3 sites, 4 late by 20 ms | 233, 291, 295 | 283, 283, 323 | 223, 223, 224 |
| 4 late by 30 ms to half their peers | 107, 120, 120 | 210, 330, 330 | 250, 370, 370 |
| 4 late by 950 ms to half their peers | 166, 212, 231 | not run | 286, 720, 796 |

The last two rows are the price: replicas 0, 3, 6 and 9 leave their slots undecided, and each is the
anchor of the one before. A grace period of half a round delay was worse on uneven networks (204,
346, 385 at 1 to 40 ms).

Real processes needed a longer minimum than the model. On a busy machine a block that arrives while
its peers propose leaves its slot undecided, which costs three rounds. These are the p99 overheads of
`overhead.yaml --duration 25s`, three alternating runs on each of two machines of 8 vCPUs:

| minimum grace period | slower machine | faster machine |
|---|---|---|
| first design, measured earlier | 202, 208, 235 ms | 147, 148, 149 ms |
| 10 ms | 204, 226, 238 ms | 162, 169, 172 ms |
| 30 ms | 168, 191, 201 ms | 114, 115, 127 ms |
| 60 ms | 157, 160, 163 ms | 113, 118, 128 ms |

A faulty replica can lengthen every round to the grace period, so the choice was 25 ms.

A wait that ends with the grace period is not counted as a leader timeout, so that figure is no
longer comparable with earlier ones. `quorate_skipped_slots_total` shows late and missing blocks.
`long-tail.yaml` on a saturated machine of 8 vCPUs had 2 leader timeouts, and now has none in four runs.

One mistake reached real processes. At first the wait for a quorum without equivocators also ended
with the grace period. On a saturated machine `adversaries/equivocate.yaml` then paused for 2.7 and
4.4 s, against 0.5 s before. That wait has the leader timeout again, and the pause was 0.25 s.

## Two ways to inflate the waits

Both are in `adversary_test.go`, in virtual time.

| attack | before | change | after |
|---|---|---|---|
| Three replicas each connect to a third of the nodes, and in turn make their third wait. That wait is the others' round delay, and so their next grace period. | rounds of 1.05 s at 40 ms one way | half weight above 50 ms | 139 ms |
| Four replicas omit every leader and reach two nodes late, which forces a back-off. They then use up each timeout. | pauses of 6.3 s at 2 ms one way | the back-off starts at 100 ms, not 1 s | 1.8 s |

The first design resisted the first attack, and paused for up to 11 s under the second. At 110 ms
one way the second still pauses commits for 4.4 s, most of it in the 19 rounds before the back-off.

## Relaying is not bounded

A node references every block that it accepts, and must serve it to each peer that lacks it. A
replica that sends its blocks to one node alone therefore multiplies its traffic by 11 on that
node's uplink. With a first-in, first-out uplink of 1 Gbit/s in the virtual-time network, blocks of
100 KB left the victim 3 rounds behind, and blocks of 300 KB left it 476 rounds behind after 15 s.
The remedy would be a byte budget per author for blocks that more than f peers fetch, beyond which
the node omits that author as it omits an equivocator. That was not built.

## Longer rounds under load

With `capacity.yaml --rate 3000 --duration 20s` on 32 cores, three alternating runs used 9.8, 8.8
and 8.2 ms of node CPU per claim at 20 ms rounds, and 8.0, 8.3 and 7.6 ms at 60 ms. The interval
therefore grows with the items of the last commit. It stops at 40 ms, which was not measured by
itself: it removes three quarters of the same rounds, and keeps the ledger's 40 rounds of lag
within the 2 s that a failure may pause decisions.

## Method

The figures come from the virtual-time network in `internal/consensus/network_test.go`: 13 cores,
1 to 3 ms one-way delay, one seed, one change at a time. They are exact for that model and say
nothing about CPU. The four workloads are those of `timing_test.go`:

- **stalls**: every 100 ms a random node freezes for 100 to 300 ms, for 60 s;
- **4 silent**: replicas 0 to 3 stop without closing connections (worst of 13 start rounds);
- **4 stallers**: their leader blocks are late by 95% of the timeout (30 s, after a 10 s warm-up);
- **wake**: one item on an idle cluster, until it is delivered (400 items).

| variant | stalls: timeouts | 4 silent: longest pause | 4 stallers: commits, longest pause | wake: median, maximum |
|---|---|---|---|---|
| chosen | 0 | 1.0 s | 1,038, 41 ms | 65 ms, 84 ms |
| minimum timeout 250 ms | 524 | 0.25 s | same | same |
| minimum timeout 500 ms | 1 | 0.5 s | same | same |
| a new timeout for each slot | 0 | 3.0 s | same | same |
| no lateness marks | 0 | 1.0 s | 98, 951 ms | same |
| round interval 10 ms | 0 | 1.0 s | 2,077, 21 ms | 35 ms, 44 ms |

The core costs 27 µs and 9 KB of allocation per round at 13 replicas (`BenchmarkRound`), against
about 800 µs for checking that round's signatures.

## Leader timeout

It is four times the median of the last 15 round delays, between 1 s and 4 s. Two stalls in a row
on a leader's path exceed 500 ms, so 1 s is the lowest tested value with no false timeout. A median
ignores the single long sample of an outage, which an average would carry for many rounds.

A peer's timeout starts at the quorum of the first round that it missed. Families have consecutive
indexes and fail together, and with one timeout per slot four dead leaders cost 3 s.

The back-off is a function of the rounds since the last committed leader. It starts after one
whole rotation, suspends the lateness marks, and then doubles the timeout every 3 rounds. An outage
completes no rounds, so there is nothing to reset afterwards. The first version doubled once per
rotation. With every leader block 3 s late and all other blocks prompt, it made 3 commits in 2
minutes with a pause of 62 s; the present one makes 7 with a pause of 32 s. That case stays slow,
because each commit resets the back-off. It needs an attacker who controls the links of all honest
leaders: a uniform delay raises the median instead.

## Lateness marks, since removed

A count of timeouts never catches a leader that is late by just under the timeout, and a fixed
threshold invites a delay just under the threshold. So lateness accumulates as a debt that drains
at 1/64 of real time, and a replica is marked above half a timeout of debt. A late leader block is
charged even when nobody waited for it, so a constant staller is never awaited again. Each staller
still costs one wait at first: 222 commits in the first 10 s against 346 afterwards. At most f
replicas are marked, because on an overloaded machine everybody is late.

Marks differ between nodes, so a slot can end with neither a quorum of supporters nor a quorum that
skips it. Waiting for "supported or skipped" would then always time out. The core waits for
supporters only while the awaited peers could still complete the quorum.

## Pacing

A round lasts at least 20 ms while work is undelivered, and 1 s otherwise. 10 ms halves the
ordering latency and doubles the signature checks and fsyncs at low load.

Two rules gained less than expected:

- Any peer's block in the next round ends the heartbeat wait. It exists for a node that has
  proposed an empty block alone and then gets payload. That race never occurred in 1,000 wakes with
  1 to 40 ms of delay; the rule lowered the median from 134 ms to 122 ms.
- Blocks of f+1 peers in the next round end any pacing wait. After a 35 ms stall the spread of one
  round's proposals was 1.3 ms with it and 2.0 ms without, and under stalls it gained nothing
  (1,726 commits with it, 1,790 without). It stays because it bounds how far a node's interval can
  trail the others', whatever its configuration.

A node that jumps always proposes in the highest round that has a quorum, even if the back-fill
rule would let it omit that round: peers may be waiting for it there as leader or supporter.

## Equivocators

The first version referenced every block of the previous round. On real processes, four replicas
that sent two versions of each block kept the cluster slow even after their exclusion: every honest
block had a parent that half of its receivers had to fetch. While work is pending, a proposal
now omits such an author and does not wait for it, unless a quorum of parents or supporters needs
it. The penalty lasts 64 rounds, and is permanent once the author is excluded. Commits in 5 s with
four such replicas:

| one-way delay | healthy | first version | omitted, excluded | omitted, not excluded |
|---|---|---|---|---|
| 1 to 3 ms | 250 | 74 | 173 | 136 |
| 1 to 40 ms | 175 | 44 | 93 | 71 |

Four skipped slots in 13 allow 173 of 250. "Not excluded" is an equivocator that uses two
incarnations, which is no evidence. At first each conflict renewed the penalty. That ordered none
of such a replica's blocks, which is an exclusion without evidence, and it never became ready.
Penalties are now 3 rounds apart, and the backlog is referenced in between.

## Bounds

| what | bound |
|---|---|
| blocks that await ancestors | 32 MiB per sender, with 8 KiB per block and per missing parent; the highest rounds are evicted |
| future rounds | 128 above the highest accepted round |
| versions of one author and round | 2; more only as ancestors of a buffered block or after 2 s without a commit, 32 MiB per sender |
| delivered blocks | the header only |

The bound on surplus versions is not constant. An honest node must accept whatever another honest
node has referenced, and in an uncertified DAG that can be exponentially many versions. Any constant
bound can therefore halt the cluster, so this one grows by 1 MiB per sender for each second without
a commit. Certifying blocks would remove the problem, at the price of two more message delays and a
quorum of signatures per block; that was not built.

A position lists the delivered blocks by reference, and the core treats those references as
accepted. A node that installs a snapshot then fetches about 3 rounds instead of 128.
