# Under rules version 2, a vote from before an accepted loss could exclude an honest replica

The changelog noted it, and an independent model tester reproduced it with one faulty replica. A node that was paused
during a restore voted on one claim in both generations, with one incarnation. Rules version 2 takes that for equivocation.

Those rules cannot change. A node that has voted now starts a new incarnation, inside the process, when it learns of a new
generation. No rules version excludes a replica for a conflict between incarnations.

The cost is one replay on such a node. `TestNodeThatHasVotedStartsAnotherIncarnationInTheNextGeneration` covers it.
