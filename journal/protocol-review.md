# A second reading of ordering and voting

A model that had written none of the code read the certified DAG, recovery, the answer window and the
revote, and compared each replaced fault test with its predecessor at `4587043`. It found no way to make
two replicas commit differently, to erase dissent by a revote, or to get evidence against an honest replica.
That is the result of reading, and no proof.

## Findings

| Failure | Fix |
|---|---|
| A lagging replica gave each peer one request in turn. Four peers that answered with nothing after 480 ms, and spent their budget on blocks that it had to fetch, kept it behind for 17.3 s after a pause of 3 s. A claim waited 18.0 s. The search could not find this, because its honest replicas never pause. | Peers get equal shares of time and not of requests: 3.1 s and 3.7 s. |
| Four liars and a partial partition could have seven replicas reported absent, each by another quorum. A claim then aborted on six ballots. The test that had prevented this in version 1 was deleted without a successor. | Reports against more than f replicas are ignored. |
| Shard reads and tunnels had no byte rate, and excluded replicas could use tunnels. | Token buckets, and no tunnel with an excluded replica. The read rate is high because a rebuild at 100 MiB/s needs 67 MiB/s from each holder. |
| The golden replay missed changes to when a tally closes. One replica of its random workload never votes, so those tallies all closed at their expiry. | It has a script of every end of a wait, and hashes the commit of each revote, decision and closing. Five mutants of those rules fail it. |
| The fault assumption allowed a fifth key to sign old rounds after a replica had recovered its disk. | A Byzantine replica counts for the lifetime of its key. This changes the text alone. |

## Left as limits

[window-margin.md](window-margin.md) and [answer-window.md](answer-window.md) have the later work on the first two.

- **A wait of 10.3 s, and 12.5 s across sites.** Split slots and forged batches delay both the admission and the report that ends
  the window. A smaller margin would shorten it, but other attacks make honest replicas lag by 0.6 to 1.1 s, so it
  would trade a late decision for lost dissent.
- **A wait until the expiry** with eight approvals and four withheld votes. Ending it sooner would abort the
  claims of a slow honest family, which looks the same.
- **A slow tunnel.** Any timeout on silence is defeated by a trickle of bytes. Rotating tunnels on a timer would
  also move working ones to Byzantine nodes. A remedy needs end-to-end round-trip times, and was not built.
- **The traffic of a single bridge.** Tunnels are encrypted end to end, so the bridge cannot send less than the
  72 links carry.

## Replaced tests

| Tests | Verdict |
|---|---|
| The commit rule against its naive statement | It now requires equal commits and not a prefix, but had 60 seeds instead of 160, one garbage depth and only local reordering. Restored. |
| The timing and bounds of consensus | Only unit tests of the pacemaker and the general limit of 2 s remained. Late leaders, equivocators, crashes, an idle committee, a slow network, an outage, backfill and bounded state have tests again, with the old pause limits of 100 and 400 ms. Waking an idle committee has a limit of 100 ms instead of 70, as rounds are twice as long. The tests of brief pauses, of a forced back-off and of accumulating grace periods were ported later, with runs of seconds instead of a minute. |
| Lagging, silent and mute replicas | As strict where the concept remains, except for the second finding. |
| The expiry clock | Stricter on outages. That rounds without commits count had lost its direct test. Restored. |
| The frontier | The comparison of early decisions with the rule on all votes was deleted. It is restored in the ledger, for each claim and with second ballots. The poison test keeps its upper limit. |
| Agreement with most honest replicas | Weaker by design: it counts second ballots, as the rule does. |
| Rationales | As strict or stricter, except that a vocabulary had to save a byte instead of 25%. The simulated prose has changed and now gives 23 to 24%, so the limit is 20%. |
| The ten attacks on version 1 | All have a successor, most with tighter limits and shorter runs. The equivocator with two pauses runs one seed instead of six; six seeds at the full length paused for at most 90 ms, against a limit of 1 s. Its case without pauses is restored with four equivocators. |
