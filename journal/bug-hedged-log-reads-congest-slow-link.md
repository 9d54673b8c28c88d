# On a slow gateway link, certified decisions reach their callers late (open)

**Found by** an independent model tester of the gateway. Release 3f16028 has it too.

**Symptom.** With 13 nodes and a gateway link of 2 Mbit/s, 1,364 to 1,888 of a burst of 2,000 claims got 202 after 40 s. In the run that was checked, the log had all decisions within 30 s. The gateway downloaded 13 to 15 MB. At 10 Mbit/s it downloaded 6.4 MB, and no claim got 202.

**Cause.** The client's follower reads the log in pages of up to 2,048 records. While a page is overdue it asks further nodes, whose copies of that page share the link.

**Fix.** None yet. Left to try:

- Size the follower's pages with `logPageLimit`, starting small, so that a page arrives before the next node is asked.
- Ask no further node while f+1 reads are outstanding and their bytes keep arriving. A faulty node that sends slowly must still be replaced.

**Cost.** None.

**Test.** Expected to fail: `TestDecisionsArriveInTimeOnSlowLink`. With 7 nodes, decisions that need 17 s of the link arrive after 114 s, and within 30 s in a trial build without hedging. Only this test confirms the cause.
