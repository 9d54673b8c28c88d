# Splitting the ledger into packages

## Problem

`internal/core/ledger` had 77 source files and 7,553 lines. `Ledger` had 206 methods, and `execution`, which embedded it, 68 more.
Each could reach all state. The behavior of rules versions 2 to 4 was mixed with that of version 5, often in one function.

## Options

| Option | Result |
|---|---|
| Extract only queries, admission and the review queue | Rejected without a prototype. All three need the tallies and the replicated state, so those must move first. |
| One shared struct that every new package receives | Rejected. It shortens the files, and every method still reaches everything. |
| A frozen copy of the ledger for earlier rules | Rejected. An attempt keeps the rules of its admission, so one commit can settle tallies of two versions against one state. |
| Delete the earlier rules | Not possible. Opening a data directory replays the commits after its snapshot, and every release must open directly. |
| State in a few packages, and one type for each job that holds only the parts that it uses | Chosen. |

The job types are built for each commit, so their scratch state cannot outlive it. A script that used the type checker moved the
declarations and rewrote the receivers; `tally.Set` and the boundaries between the jobs were written separately. One commit holds
the split, because other changes to the ledger then had to be rebased only once.

## Result

| | Before | After |
|---|---|---|
| Source files in `ledger` itself | 77 | 14 |
| Lines in `ledger` itself | 7,553 | 1,187 |
| Methods declared on `Ledger` | 206 | 50, and 19 read-only ones from the embedded `attempts.Reader` |
| Subpackages | 4 | 21; the largest new one has 884 lines |
| Lines with all subpackages | 11,096 | 12,253 |

The added lines are mostly imports, constructors and the comments of exported names.

Package `legacy` has 691 lines, and the other packages call 14 of its methods. It reaches the settlement only through the four methods of
`legacy.Decider`. Earlier rules have not left the main path entirely: 30 lines outside `legacy` still test `HasHolds`, `HasFinalization`,
`AwaitsAllBallots` or `DecidesEarly`, others test further flags of `rules.Definition`, and a tally still counts second ballots.

The exports showed state that nothing read: a view's index of tallies by subject, which was rebuilt for every view, three masks of each
published tally, and `IsMinorityAnswer`. They are deleted.

## Evidence that no result changed

- The golden replays of rules versions 2 to 5 and the data directories of the releases pass unchanged.
- `TestSeeds -first-seed 7000 -seeds 100` was run on the commit of the split and on its parent, with a temporary line that prints the
  digest of each snapshot. Both wrote the same 41,982 snapshots, of which 5,616 are distinct.
- All 25 mutants of the ledger in `scripts/check-mutants.sh` are still caught.

`BenchmarkExecute` gave these microseconds for one claim, as the median and range of four alternating runs on three cores of a loaded machine.
The ranges overlap. A commit makes about nine more allocations.

| Profile | Before | After |
|---|---|---|
| block-per-vote | 364 (351-469) | 342 (313-362) |
| 4000-open | 113 (108-118) | 114 (108-125) |
| 32000-open | 149 (137-159) | 158 (124-177) |
| large-commits | 104 (86-112) | 103 (96-127) |
| one-history | 185 (151-229) | 181 (174-204) |

## What went wrong

The golden transcripts contain the field names of `rules.Definition`, so renaming four fields failed the replay of released versions.
The test now maps the old names, and the released transcripts are unchanged.

## Not tried

`tasks.Runner` was not compared with `errgroup`. Its caller works too and waits for tasks instead of workers, which matters only for
latency on busy processors, and the machine was too loaded to measure that.
