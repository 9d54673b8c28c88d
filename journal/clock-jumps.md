# Clock jumps

Record time was the fifth highest clock, and never decreased. Five clocks that ran ahead for 50 s left it in the
future, and an export of the period verified as complete with 5 of 15 records.

| option | result |
|---|---|
| An admin command that sets the time back | Rejected. The proof of a complete period needs times that never decrease. |
| The ninth highest clock | Rejected. Five clocks that are behind would then stop the time. |
| A limit on the step of each commit | Rejected. Wrong clocks would still move the time, by that step many times a second. |
| Ignore clocks that are over a minute ahead, unless a quorum are | Chosen. An outage still ends with the right time. |

One bad time server can move all clocks at once, which the ledger cannot tell from an outage. A running node can, from
its monotonic clock, so it reports that instead. Only a quorum that starts with wrong clocks gets through, and a client
then refuses to bound a period by a record from the future.

| on 13 processes, 72 hours ahead | record time | export until tomorrow |
|---|---|---|
| 5 nodes restart so, for 50 s | right | 15 of 15 decisions |
| all 13 clocks step while running | right | not run |
| 9 nodes restart so | in the future | refused, with the cause |

`quorate_clock_offset_seconds` showed the 72 hours in each case.

Nine wrong clocks at a start look exactly like an outage, and the four right ones could be Byzantine. Only a trusted time could settle that: a client would sign its clock into
each batch, and a step of over a minute would need it. That was not built. It changes the signed batch, stops the time after an outage until a client submits, and fails if the gateway shares the time server.

## Exact behavior in version 5

A clock that is over a minute ahead of that time does not count while five running replicas contradict it. A running node refuses a forward
jump of its own clock, and a starting node reports such a clock only once that of a gateway or another client confirms it. Each case raises
`QuorateClockOffset`. Nodes and a client that all *start* with wrong clocks cannot be told from an outage. While
their records lie in the future, gateways refuse a period that such a record would bound.

If the time lags by over 4 s, as after a stall of ordering, a node holds a resolution, a revocation or an admin command until the time has caught up.
