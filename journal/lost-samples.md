# A failed call must not select among samples

**The excuses, the timeouts and the file were replaced** by [lost-sample-evidence](lost-sample-evidence.md), which also has what is still open.

## Problem

Version 5 made an unusable reply an abstention at once, and repeated every other failure. Under version 6 an abstention holds the payment, but a repetition still draws
a new sample. A denial is often the longer or slower reply, and the one that a filter stops, so repeating until a call succeeds yields approvals.
Two requirements conflict here: a fault of the endpoint is repeated, and no retry selects a sample. One failed call does not show which applies.

## Options

| Option | Why not |
|---|---|
| Repeat everything, and abstain after a control call, as the review proposed | The first approval after a cut denial votes. |
| Abstain after every failure that may have had a sample | Each outage sends every claim in flight to a person, and a gateway that cuts 20% of its replies sends most. |
| Accept a replacement that is as long and as slow as the failed call | It is exact only for failures that depend on length. A filter or a guardrail depends on the content. |
| Accept a replacement that begins with the received text | Real samples share only a few bytes. |
| Never cancel a call | With `max_concurrency`, a few lost requests hold every slot. |
| Control calls for each ballot | With eight each, 1 in 256 ballots abstains at an endpoint that fails half of its calls, and the calls can double. |
| **Shared control calls, and a replacement that may only deny** | Chosen. |

## Design

An error precedes the sample if it has no part of a reply, names no filter, and takes under half of the fastest answer, within 0.25 to 1 s. Every other failure is suspect, and needs evidence that it did not depend on the sample:

- the circuit opens, or three calls with the fixed claim fail, before any later call is answered;
- one of 12 control calls fails in the same way, or one did in the last 30 s. This excuses no garbled reply, because a weak model garbles control calls too;
- all open calls fail at one moment although they began at different times, or the process was paused.

Without it the sample is lost. A later denial votes, and an approval abstains with `sample_lost`. A failure that keeps repeating abstains too, so that the release timeout does not pay it.
`lost-samples.json` carries the lost samples, overdue calls and unordered denials across a restart. The 16 oldest calls do not time out before a later call is answered, because on a server with a queue they may be what blocks the control calls.

## What failed

- Excuses only from control calls after the failure: a hang of 10 s had ended before its timeouts. One control call now starts while all calls are silent.
- No memory of a recent fault: ballots abstained at the end of an intermittent hang, in dozens for one seed.
- Four control calls for a silence: they took declared slots, and three claims expired in a slowdown.
- `disputecheck` found [a cut that counted as no sample](bugs/first-event-cut-is-no-loss.md), and a tester found [six more faults](bugs/lost-samples-after-review.md).

## Cost

On a virtual clock, at 11 claims a second for 10 minutes, with a fault that hits random calls (`TestFaultThatAlsoHitsControlCallsCostsFewApprovals`):

| Calls that fail | Abstentions, if cut | Calls a ballot, if cut | Abstentions, if garbled |
|---|---|---|---|
| 0.1% | 0.1% | 1.01 | 0.1% |
| 1% | 1.0% | 1.08 | 1.0% |
| 5% | 1.3% | 1.11 | 5.2% |
| 20% | 0 | 1.27 | 20% |
| 50% | 0 | 2.03 | 50% |

Version 5 abstained on every garbled reply too, and on no cut one. A single cut or [a brief fault](bugs/brief-fault-costs-approvals.md) that hits a claim at many nodes now sends it to a person.

`internal/sim/disputecheck` ran 13 nodes at 11 claims a second on four shared cores. A run with faults has 3,300 claims, of which 660 are disputed, 13 or 14 kills and 3 swaps. Its latencies include an outage of 30 s.

| Build | Run | Disputed and paid without a waiver | Undisputed and queued | Calls a claim | p99 of the first decision |
|---|---|---|---|---|---|
| `61b2c117` | no fault, 1,320 claims | 0 | 0 | 13.00 | 8.4 s |
| New | the same | 0 | 0 | 13.00 | 8.5 s |
| `61b2c117` | seed 1 | 402 | 0 | 14.57 | 40 s |
| First version | seed 1 | 1 | 0 | 15.59 | 40 s |
| With the fix of the cut | seeds 1 and 2 | 0 and 0 | 0 and 0 | 15.78 and 15.17 | 40 and 38 s |
| With `lost-samples.json` | seed 3 | 0 | 3 | 15.48 | 39 s |
| Final | seed 4, in which one family garbles 40% of its replies for 2 minutes; the cores also ran other tests | 0 | 97 | 16.24 | 93 s |

In those runs, 12 to 34 disputed claims were paid under the named removal of a dissenter, which waives its abstentions too.

## Still open

A denial that is lost for its content is replaced if the same endpoint has an outage, or the same fault on the fixed claim, at about that time. So is one whose node is killed within 10 s of its call's start or 0.25 s of the failure.
A node cannot tell these from faults that hit every sample alike, and the default mock repeats the denial there. With `-resample-always` it approves instead. Seed 3 then paid 24 of 660 before `lost-samples.json`, and 13 with it.
Only abstaining on every call that an outage or a kill interrupts would close that. Expected to fail: `TestDenialThatIsLostBesideAFaultOfTheSameKindYieldsNoApproval`.

A replacement that denies counts, although the lost sample may have been a rival amount that another family shares. A claim that always hangs or gets `403` keeps its ballot missing, so the release timeout can pay it.
