# Pairs instead of replicas

## Problem

Under rules version 2, a replica that blocked too many commits became abstaining. Liars can copy an honest replica's errors in
turns, so that it blocks more often than any of them. With all families at 4.4%, `poison-frame-two` kept an honest replica
abstaining on 73% of claims. Without any liar, 111 consecutive claims that divided a running committee 7 to 6 made all 13 replicas abstaining.

## Options

These three situations give the same votes: X is honest and three liars copy it; X lies and copies three honest replicas; all four lie.
No rule that demotes a replica is right in all of them. In all of them, however, each blocking *pair* includes a liar.

| option | result |
|---|---|
| Higher tolerances | Rejected by reasoning: liars block up to the tolerance, and real models diverge on up to 7.3% of claims. |
| Charge the later of two equal ballots | Rejected by reasoning: a liar can run the same model, or read the block before it is ordered. |
| Demote only if f others cannot explain the blocks | Rejected by reasoning: two liars explain each other. |
| A detector for each pair alone | Rejected by reasoning: copying costs a pair 0.6% of claims, and the honest pairs that stop colluders in `collude-shared` block 1%. |
| The old detectors mark a frequent blocker, which loses only its frequent partners (chosen) | Below. |

A contest counts for a pair only if no two other families share it. Honest replicas err together on hard claims, but usually with
further families, so their pairs gather few counts. A frequent blocker keeps every contest that an abstaining replica had, and more.

## Parameters

Semantic commits on 60,000 to 100,000 claims of seed 7. The recorded answers are those of 13 hosted models that ZeroEval published.

| variant | `poison` | `poison-revote` | the same on recorded answers |
|---|---|---|---|
| the calibration of rules version 2 | 90.4% to 90.9% | 90.1% | 88.4% |
| a pair tolerates 0.25% | 88.8% | 88.8% | 87.9% |
| and a blocker is released only at a sum of 0 | 89.0% | 90.0% | 87.9% |
| the same with 0.4% | 89.0% | 89.5% | 87.0% |
| the same with 0.1% | 89.1% | 90.2% | 88.4% |
| and a replica tolerates 4% instead of 4.5% (chosen) | 91.1% | | 89.4% |
| the same with 3.5% | 91.5% | | 91.3% |

3.5% leaves too little for the 1.5 points by which a baseline can lag. With the chosen values, the mean number of correlated
honest pairs rounded to 0.0 in every case, also on hard claims with 10% errors.

## What it costs

A frequent blocker still settles contests as a supporter, which an abstaining replica did not. Colluders that also frame are therefore as
successful as those that only collude: 1.80% wrong commits on the recorded answers, against 1.76% before and 1.81% for plain collusion.

The liars of `poison-frame` know the reference answer, and on hard claims they block wrong commits along with right ones. Ignoring more of
their contests raised both: from 89.4% and 0.37% wrong to 91.3% and 0.71%. A healthy committee has 95.1% and 1.27%.

## Divergence

Two bounds now protect honest replicas from the other two detectors. They skip a claim on which no form has most answers, or on which
f+1 replicas agree on another form, since honest replicas disagree there. The outlier detector tolerates at least 25%, because two liars in a
family of three can set its baseline to 0. A liar could always claim another prompt version and get 55%, so it gains nothing.

One false alarm remains. In a million claims of `hard-drift`, the drifted family's hottest member was abstaining three times for under 3 s, by
`diverges_on_most_claims`. A higher limit would no longer stop a flipping replica within 20 claims.

## Result

On a million claims of seed 7, no `poison` case has fewer semantic commits or more wrong ones than under rules version 2. `poison` rose from 88.6% to 89.4%, and
`poison-copy` from 80.0% to 82.7%. Three cases of collusion gained wrong commits: `collude-shared-pairs` from 277 to 290, `collude-drift-pairs` from 61
to 63, and `collude-shared` from 184 to 185. The cause was not isolated.

## Open

At 7,000 claims a second, with three replicas 10 to 30 s late, one honest family was abstaining for 9 s. The suspected cause is that tallies
with dissent wait for the late replicas and then close together, so that the detectors see a biased run of samples. **[closing-order](closing-order.md) has the cause and the fix.**
