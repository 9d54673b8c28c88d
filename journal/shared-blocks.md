# Do shared blocks pay?

A shared block is stored once, for both the replay and the archive. It costs about 100 lines: a quota for
each author, a second form of archive entry, and its own step in retention. The rule was to delete it
unless it gains 5% by itself. Bytes written to disk limit the capacity, so those are the measure.

I compared `bec2ce3` with the same source in which `ShareBlock` always returns false, alternately:
`quorate bench scenarios/capacity.yaml --rate 600 --duration 15s`, seeds 801 to 803, with the block writes
of all processes from `getrusage`. The 32 cores were shared with other work, so I did not compare rates.

| per claim | shared | not shared |
|---|---|---|
| written, KB | 311, 305, 299 | 370, 360, 371 |
| data directories, KB | 254, 251, 245 | 307, 302, 309 |
| CPU of the nodes, ms | 23.3, 19.8, 18.6 | 21.9, 19.2, 22.6 |

Three more pairs at 500 claims/s gave p99 waits of 7.47 to 7.50 s with sharing and 7.41 to 7.50 s without; the models set that wait.

Sharing writes 15% to 19% fewer bytes and has no measurable effect on CPU, so it stays.
