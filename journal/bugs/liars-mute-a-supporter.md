# Liars made a replica abstaining that supported every commit

**Found by** an independent model tester of faulty replicas.

**Symptom.** Four liars voted at one edge of the payout tolerance. An honest replica near the other edge became abstaining although it supported every
commit, and a claim that it then denied was paid.

**Cause.** A ballot was compared with the median of the other families' plurality, which the liars could move by up to one tolerance.

**Fix.** Under rules version 4, a ballot that agrees with more than f others does not diverge. A supporter of a commit always does.

**Cost.** A liar can also hide in a group of six, which needs two honest replicas to share its answer.

**Test.** `TestLiarsCannotMakeASupporterDivergent`.
