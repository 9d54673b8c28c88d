# Leases on items of the queue

## Problem

Twenty adjusters who each take the oldest item resolve the same claim: 90 of 100 resolutions were conflicts.

## Where the leases live

| option | verdict |
|---|---|
| In each gateway | Two gateways hand out the same items. Not built. |
| A random item among the oldest | Conflicts return when the queue is short, and the order is lost. Not built. |
| In the log | A certified record for each click, for state that is only advice. Not built. |
| In one chosen node | That node could hide every item. Not built. |
| In every node's memory | Chosen. |

A node grants an item to the first holder that asks. A caller loses if f+1 nodes refuse, so faulty nodes cannot withhold an item, and two
callers that hear from the same 2f+1 honest nodes cannot both win. Requiring a quorum of grants was the first idea. With four nodes
dead, one node's orphaned lease would then block an item for 15 minutes.

An item with a later admission is skipped. That covers running retries, and the moment in which a second gateway still lists a resolved item.

## After a lost request

The first version read the queue again and asked for the oldest free item, where the next newcomer competed too. The second continues down its
page. Twenty adjusters on two gateways and 13 nodes took ten items each, with up to 0.3 s of thought. The runs alternated on a shared
32-core machine with a load average of 50 to 110. Each cell is the median and the maximum of `POST /v1/queue/next` in milliseconds.

| | run 1 | run 2 | run 3 | conflicts |
|---|---|---|---|---|
| start again | 65, 434 | 492, 4,695 | 79, 760 | 0 of 600 |
| continue | 94, 273 | 119, 491 | 32, 126 | 0 of 600 |

A later run of the second version had no conflict in 200 resolutions each on one gateway, on two, on two without any time for thought, and
on two with four nodes dead. Its slowest request took 132 ms. A lone request had a median of 13 ms on a queue of 20 items, and of 19 ms on
one of 3,020 while the machine was busier. The first version took 23 ms on 20 items and 22 ms on 10,020.

## 2,500 adjusters

**This design replaces the search and the grant rule above.** A node kept 1,024 leases and returned all of them in every reply, and each request verified every leased item before the first free one.
When 2,500 adjusters asked at once, on four nodes and three cores, 163 got a claim within 3 minutes, and nine of those got one that another had. Two callers that each heard from nine nodes could
both have five grants, and so both win.

| change | why | result |
|---|---|---|
| One batch at a time in each client, with a different item for each call; only the indexes of leased items are read | Only gateways compete, and a batch verifies about as many records as it hands out | all 2,500 served in 1.3 s |
| A lease needs a majority | No two callers win, whichever nodes they hear from. With four nodes dead, three orphaned leases now block an item | measured with the above |
| Updates carry a version | A slow node must not apply a release after the grant that followed it | measured with the above |
| Identical reads of the queue share the next quorum read | 2,500 first pages at once got `503` for over 3 minutes on 13 nodes | 2.6 s |
| Pages other than the overview poll only the health | The whole report holds up to 500 queued decisions | not measured alone |

Having nodes omit leased items from the queue was rejected, because their leases differ and f+1 replies must be equal. `singleflight` was rejected for the shared reads, because it would return a read
that began before the request, and so an item that the caller has just resolved.

When each adjuster resolved and opened a claim within 30 s, the three cores were saturated: audits had a median of 8 s, and 24 requests got a `503` or `429`. No claim was shared.
An open queue page still fetches 50 certified items every 2 s. That was not measured with 2,500 such pages left open.

## An undecided lease

The majority rule cost a property that a test had asserted: four lying nodes could not withhold an item even while four honest ones were silent. No rule has both, because the five remaining grants are also
what two callers can each collect. The test then let the slow nodes answer after 1 s, just within the client's 1.5 s. With slower ones the caller got `204`, which says that there is no work.
A request with neither a majority nor f+1 refusals is now *undecided*, and a caller that finds no other item gets `503`. Waiting longer was rejected, because one such item would delay its whole batch.
