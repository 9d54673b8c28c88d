# Which optimizations pay

## Problem

The first release had nine small optimizations. Most had been measured only by their share of a
profile, and never alone against the p99 or the capacity. Each must gain 5% in one of those to stay.

## Method

Eight variants of `bec2ce3` each lack one mechanism. They and the unchanged build ran in rotation, three
times, on one otherwise idle machine with 32 vCPUs: `quorate bench scenarios/capacity.yaml --rate 4000
--duration 25s`. The variant without the dollar parser ran the regular expression as well.

| Build | Decisions a second | p99 in s | Node CPU per claim in ms |
|---|---|---|---|
| unchanged | 3,267, 2,612, 3,236 | 9.5, 12.2, 10.2 | 8.17, 7.45, 6.85 |
| no GOMAXPROCS loop | 2,929, 3,712, 3,198 | 12.2, 8.2, 9.4 | 7.56, 7.08, 7.36 |
| no GOGC loop | 3,111, 3,097, 2,751 | 9.8, 9.7, 11.6 | 7.12, 7.51, 7.13 |
| no huge pages | 3,042, 3,251, 2,473 | 14.5, 9.7, 12.7 | 7.48, 7.62, 7.89 |
| no cache warming | 2,416, 3,488, 3,115 | 12.8, 8.8, 9.6 | 7.55, 7.14, 7.36 |
| no `table_files.go` | 3,150, 2,824, 3,042 | 12.0, 12.0, 11.2 | 7.01, 7.94, 7.14 |
| no direct I/O | 2,707, 3,345, 3,403 | 11.2, 10.0, 8.9 | 7.84, 7.07, 7.20 |
| no announcements and prefetch | 3,375, 3,054, 2,916 | 9.2, 11.1, 11.0 | 7.27, 7.10, 7.03 |
| no hand-written dollar parser | 3,265, 2,977, 3,120 | 9.2, 10.9, 12.0 | 7.27, 7.22, 7.00 |

Every median capacity lies inside the range of the unchanged build. That range is 20% wide, because
the disk throttles, so this shows no gain; it does not prove that each gain is below 5%. The CPU time is
steadier, and there the largest difference of medians is 2%, for huge pages. Announcements apply only
below 200 claims a second. There they save one ordering, about 80 ms, which is under 2% of the p99.

## Choice

The two loops, huge pages, direct I/O, announcements and the dollar parser are deleted. Shared blocks
stay: in three alternating pairs a claim wrote 299 to 311 KB with them and 360 to 371 KB without, and the
disk limits the capacity of one machine. `throughput-certified-dag.md` has the decision on cache warming and
`table_files.go`, which matter only where the ledger's thread or a long history is the limit.

Two of these returned after later measurements: direct I/O (`high-rate-code.md`), and announcements, for the held
claims of a first burst only (`model-capacity.md`).
