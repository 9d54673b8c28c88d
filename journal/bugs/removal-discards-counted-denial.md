# A removal erased a counted denial

**Found by** a tester who followed the leads of a code review (leads-5).

**Symptom.** Two families denied a claim, and one denier was swapped out before the decision. The claim was paid, and its record named no waiver.

**Cause.** An undecided tally followed the new membership, and discarded the votes of removed replicas.

**Fix** (rules version 6). An attempt keeps the voters and families of its admission. The first version of this fix let an excluded replica count again after its removal, which the simulation's new oracle found.

**Cost.** Promoted replicas do not vote on the attempts in flight.

**Test.** `TestAttemptKeepsTheVotersOfItsAdmission` and `TestExclusionOutlastsARemoval`.
