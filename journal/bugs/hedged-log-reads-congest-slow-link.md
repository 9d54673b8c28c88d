# On a slow gateway link, certified decisions reach their callers late (partly open)

**Found by** an independent model tester of the gateway. Release 3f16028 has it too.

**Symptom.** With 13 nodes and a gateway link of 2 Mbit/s, 1,364 to 1,888 of a burst of 2,000 claims got 202 after 40 s. In the run that was checked, the log had all decisions within 30 s. The gateway downloaded 13 to 15 MB. At 10 Mbit/s it downloaded 6.4 MB, and no claim got 202.

**Cause.** The client's follower reads the log in pages of up to 2,048 records. While a page is overdue it asks further nodes, whose copies of that page share the link.

**Partial fix.** The follower sizes its pages with `logPageLimit`, as the feed does, and that limit now starts at 128 records. It also grows by an eighth after a full page of medium duration, so that a long round trip does not keep it small.

| Trial | Test below: one copy takes 17 s | 7 node processes, a backlog of 1,000 records, 1 Mbit/s |
|---|---|---|
| Before | 114 s | 86 s for record 1,005; 42 s for record 531 |
| Each further node is asked for half as many records, and the next page has the size that arrived first | 29 to 52 s, by the rule of growth | 41 s for record 354 |
| `logPageLimit` from 256 records | 69 s | 39 s for record 717 |
| `logPageLimit` from 128 records | 48 s | 27 s for record 1,005, measured without the growth by an eighth |

The first trial probably gained nothing on processes because a canceled reply is already in the socket buffers, and because the console's monitor reads the feed beside the follower. Its best rule could also stay at 16 records for ever on a long round trip.

**What remains.** A limit that has grown on a fast link is too large for the first pages after a slowdown. Asking no further node while bytes arrive was not built, because a faulty node could then delay a burst beyond 30 s by sending slowly.

**Cost.** A new client needs four more round trips to reach full pages, or 24 if a round trip takes 0.75 s or more, as an independent model tester found. At a round trip of 1 s, it measured 3.4 s for record 421, against 1.1 s for record 791 before the change. The change stays, because the delay on a slow link was longer. Faster growth was tried on processes, twice each, and loses more than it gains:

| Growth after a page of medium duration | Round trip of 1 s, record 1,505 | 1 Mbit/s, record 1,005 |
|---|---|---|
| An eighth (kept) | 8.1 and 8.0 s | 37 and 33 s |
| A half | 5.0 and 5.0 s | 47 and 47 s |

## Attempt: hedge only after the time that an honest node has needed

If f+1 calls of one read are running, one goes to an honest node, so the age of the youngest is a duration that faulty nodes cannot inflate. The follower asked no further node within that duration, for as long as it remembered it.
Each row is ten runs of the test below, or three for the first.

| Rule | Wait (s) |
|---|---|
| Unchanged | 48.5 |
| Remembered for 10 s | 37.8 to 43.9 |
| Also 10 s between further nodes once f+1 calls run | 30.1 to 30.5 |
| That, remembered for 20 s | 24.6 to 24.7 |

Each new measurement costs f+1 copies of a page, and only the last rule measures rarely enough. By its definition, a faulty node could then delay the decisions by up to 20 s after any long stall of the client's link,
and f silent nodes beside a lagging one by 10 s. That moves the broken promise from links of 2 Mbit/s to fast ones, so none was kept. Asking further nodes for later pages, instead of copies, has no such cost and was not built.

**Test.** `TestDecisionsArriveInTimeOnSlowLink` requires the gain. Its limit of 30 s is still expected to fail.
