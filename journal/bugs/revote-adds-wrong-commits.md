# The revote added wrong commits

**Found by** the project's own frontier runs, which accepted it as the price of more payable claims.

**Symptom.** With four replicas dead and models that are fitted to real ones, 7,047 of a million claims were committed wrongly, and 4,518 without the revote.

**Cause.** Only the dissenters were asked again, so a wrong leading answer got a second chance at each missing supporter. The order of the first ballots also chose who was asked.

**Fix** (rules version 4). The ledger requests no second ballots. Versions 2 and 3 still do.

These are `quorate sim frontier --seed 7 --claims 1000000` at 27d6b8c, and the same build without the revote. Each cell is semantic commits; wrong commits.

| Case | With the revote | Without |
|---|---|---|
| `hard-healthy` | 948,615; 10,448 | 948,398; 10,415 |
| `hard-silent` | 920,838; 7,047 | 844,208; 4,518 |
| `hard-collude` | 958,400; 12,496 | 958,399; 12,495 |
| `hard-poison` | 841,631; 6,944 | 733,019; 4,273 |
| `silent` | 939,893; 0 | 850,309; 0 |
| `silent-drift` | 797,547; 0 | 547,356; 0 |
| `poison` | 856,817; 0 | 701,183; 0 |
| `collude-drift-malformed` | 990,003; 29 | 983,488; 23 |

That commit holds the alternative, which kept the revote and made it independent of the order: a second ballot counted only if the final first ballots called for it. Ignoring the others
lost dissent, and raised the wrong commits of `collude-shared-pairs` from 290 to 351.

**Cost.** On the hard cases, up to 41 more claims reach an adjuster for each wrong commit that is prevented. If families err independently, the revote caused almost no wrong commit, and its removal only costs:
9 points of payable claims beside four dead replicas, and 25 if a family also drifts.

**Tests.** `TestNoSecondBallotAddsWrongCommitsWhileFourReplicasAreDead` and `TestBallotOrderDoesNotChangeTheEffectOfADecision`.
