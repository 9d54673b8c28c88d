# A restore test ran accept-loss during a halt that was about to end

`TestRestoredReplicasVoteOnWaitingCommitsWithTheArchivedClaims` failed on busy cores. It starts 13 restored nodes one after another, and the first ones halt until the last has reported.
The test ran `accept-loss` at once, which drafted an acceptance during that halt, and then rightly refused it because the nodes had continued.

The test was wrong: the runbook has the operator ask `diagnose` first. It now waits until the committee serves, or every node lacks certified records. Its assertions are unchanged.
