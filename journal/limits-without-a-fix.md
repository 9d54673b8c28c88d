# Limits without a fix

A model's review of the design held that several reported bugs cannot be fixed. Another model checked each argument against the code and the
documents, by reasoning alone. Each one stands in its core, but some prove less than the bug that they were meant to explain.

Most use one method. Two runs give a component the same inputs, and only one action is right in the first run. The component then takes that action in the second too.

| Limit | Verdict | What the argument does not cover |
|---|---|---|
| Models share a wrong answer | Confirmed | The rate of wrong commits |
| A narrative persuades the models | Confirmed for voting | Defenses in front of the models |
| One loss is sent under two IDs | Confirmed for a dishonest submitter | Exact copies |
| No machine holds the data | Confirmed | Copies at gateways, and the number of disks |
| A past quorum's keys are stolen | Confirmed for these keys | Forward-secure signatures |
| The load exceeds the capacity | Confirmed for commits, refuted for aborts | An abort in place of `429` |
| Two nodes have no common neighbor | Confirmed only if no honest path exists | Longer paths |
| Liars imitate a drifted family | Confirmed | |
| An equivocator imitates a restored node | Confirmed | |

## Models share a wrong answer

In one run, thirteen models approve $900, which is right. In another, they approve $900 for the same claim text, and the loss never happened. The ballots and
the checker's result are equal, so a rule that ever commits must commit both. The same holds for nine ballots while four nodes are down, unless nothing may commit then.

The argument does not apply if anyone dissents, because those ballots differ. How much dissent stops a payment is a choice of the policy, and
[Divergence](../docs/reference/divergence.md) measures it. Dissent that the system loses or ignores is a bug, and not this limit.

## A narrative persuades the models

A persuaded model runs on an honest node and signs an ordinary ballot, so this is the case above, with an attacker who chooses the shared error.
A filter or a better prompt can lower the rate, but is itself a judgment of free text that can err. Only the checker's bounds and the holds do not depend on a model.

## One loss is sent under two IDs

Two real losses can have equal terms, and a submitter can reword a narrative. The service sees nothing but these fields, so it must treat a reworded copy as a second loss.
It could hold a byte-identical copy for an adjuster, which would catch an accidental resend under a new ID. That is not built, and would stop no attacker.

## No machine holds the data

If every copy of a record is gone, the surviving state equals that of a run in which the record had another content. No procedure can restore both. An offline verifier has
the same certificate and `cluster.json` before and after an accepted loss, so it accepts a void certificate too. Likewise, four shards of a code that needs five have fewer bits than their segment.

Two parts are choices. A gateway has seen the certificates that it returned, but stores only a checkpoint, so it can prove a loss and cannot repair it.
And the margin of eight disks follows from the code: full copies would survive twelve, for five times the bytes.

## A past quorum's keys are stolen

Nine stolen keys produce the bytes that their nodes would have produced for another log, and a genuine certificate of that epoch must verify for ever. A verifier with only
`cluster.json` cannot separate them. One that also has a genuine checkpoint can.

Forward-secure signatures would make a key that is stolen later useless for earlier records. They would change the certificate format, and a backup of the initial key would defeat them.

## The load exceeds the capacity

A commit needs nine model calls. An endpoint with s slots and calls of d seconds needs 2,000·d/s seconds for 2,000 claims, which is 94 s for 64 slots and 3 s.
Likewise, nine nodes must store shards before a vote counts, so a link bounds the votes a second.

The promise allows an abort, however, which needs no model. A certified abort in place of `429` would meet it literally wherever the links can still order the claims.
That would use an attempt and give the caller no more than the refusal does. Counting only admitted claims is therefore a choice. The
[wait after a slowdown](bugs/slowdown-delays-admitted-claims.md) is an open bug for the same reason. Only a link that cannot carry the claims themselves makes the promise impossible.

## Two nodes have no common neighbor

If every path between two nodes passes a faulty node, those nodes can drop all messages, which equals a partition. But the relay uses only one intermediate node.
A path through two honest nodes could carry the messages, so that case is a limit of the implementation. A healed network has neither case.

## Liars imitate a drifted family

Liars can cast exactly the ballots that a changed prompt would cause in their family. That family must be recalibrated and not excluded, so the liars get the same
treatment. Ignoring their dissent would ignore that of an honest family. They gain aborts and holds, which pay nothing.

## An equivocator imitates a restored node

An honest node that lost its disk does not know what it has signed, and its model may answer differently. Its two votes under two incarnations are bytes that a liar can sign too,
so they cannot be evidence. A limit on such conflicts would exclude an honest node that is restored too often. A counter in trusted hardware would separate the two, and the design assumes none.
Safety does not depend on the exclusion, and changes of the incarnation [do not hide missing ballots](bugs/restarts-hide-missed-ballots.md).
