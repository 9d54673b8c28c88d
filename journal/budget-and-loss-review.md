# A hostile reading of budgets, windows, losses and the migration

A model that wrote no product code read the changes after 357ad32 to the answer window, the revote, the ordering
budgets, the pacemaker, the relay, admin keys, loss acceptance and the migration. It found no way to make two replicas
commit differently. That is the result of reading, and no proof. [The promise check](promise-check.md) has the
failures that only real processes showed.

## Findings

| Failure | Shown by | Fix |
|---|---|---|
| After an accepted loss, one Byzantine replica could replay some void admin commands, such as the addition of a key without its revocation. | a failing test | b0d47f7 |
| One Byzantine peer could fail the migration, or choose its state, by naming an older snapshot of the same cut. | a failing test | 55678f9 |
| Duplicates got no refund. After a repeated file of 1,500 large claims, a new claim waited 32 s; at bec2ce3 it waited 3 s. | 13 processes | fbbb3e2 |
| With one family's endpoint down, its abstentions ended the wait for a slow ninth answer, and the claim aborted. | a failing test | 0a115ae |
| A Byzantine author could copy the batches of an honest block and take their refunds. | reading | fbbb3e2 |
| An honest node copied a Byzantine origin's packets to 11 peers, at up to 1.4 Gbit/s. | reading | b30670d, e1983b8 |

Two attacks failed. Byzantine entry nodes that spent their refunds on padding, in bursts of up to 1,000 claims of 48 KiB,
used at most 72 ms of the window's margin. The four stored plans of the search changed no outcome at 500 claims a second.

## Changed tests

Every changed or deleted test was compared with its predecessor. All are as strict or stricter, except for these.

| Test | Verdict |
|---|---|
| Abstentions and the wait for slow replicas | Nine finished ballots now end the wait by design. The case of a model outage had been lost with it, and is restored. |
| A burst on an endpoint that answers 429 | Its tolerance had grown from 2 to 12 calls, and its forced burst was gone. Both are restored. |
| The cost of one commit | It shrank to fit the new budget, and would have passed with no forged block executed. It now has a lower bound. |
| A congested cluster | It now allows the refusal of a held claim. fb2dd38 adds a test that a first burst of 2,000 is never refused. |
| A burst on a slow machine | Weaker by design: the machine does 200 votes a second instead of 100, because a queue of 20 s is now refused. |
| The console in a browser | It no longer runs under the race detector. |
| SmartBFT under faults | It moved from real processes to a virtual clock. It tests the comparison, not the product. |
