# Bounding a slow peer's effect on a state transfer

## Problem

Each response renewed a timeout of 2 s, so a Byzantine peer that sent correct data slowly kept its
place for 2 s per 64 KiB of records. The same timeout was too short for an honest link of 10 Mbit/s.

## Options

The figures are virtual time from `transfer_bounds_test.go`, for a snapshot of 10 MiB and 24 MiB of
records. At 10 Mbit/s the data alone takes 29 s.

| Design | 1 Gbit/s | with 4 slow peers, worst case | 10 Mbit/s |
|---|---|---|---|
| Turns of fixed length, which double once f+1 peers have missed one | 0.31 s | 8.3 s | 153 s |
| Those, with a window of 1 after a missed turn, and a snapshot that resumes from the next peer | 0.31 s | 8.3 s | 36 s |

The first design left up to 8 MiB in flight at each missed turn, which made the next peer miss its
turn too. The two changes of the second were measured only together. A body from several peers cannot
be blamed on one of them, so after one failed digest a single peer must supply the whole body.

One wrong guess: the turns seemed to make the minimum response size unnecessary. Without it, a
response that the byte limit had cut short left the transfer idle until its turn ended, and three
scripted simulations timed out.
