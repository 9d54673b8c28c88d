# The duration of the plain test command

**Problem.** `CGO_ENABLED=0 go test -vet=off ./...` must take under 10 minutes on two cores from a cold build cache. It had not been measured since the archive and the membership changes.

**Method.** `taskset` with two cores of a 32-core AMD EPYC, and `-a -count 1` in place of an empty cache. The modules were already downloaded. Other work kept the load average
between 50 and 240, and some of it ran on the same cores.

| Tree | Sum over the packages' tests | Whole command |
|---|---|---|
| Before | 578 s | 473 s with the dependencies cached; about 570 s from cold, estimated from the build below |
| The build alone | | 284 s |
| 39 tests moved | 349 s and 347 s | 459 s, and 592 s while the load average reached 240 |
| 58 tests moved | 297 s | 425 s |

No test failed in any of the four runs. The build is two thirds of the remaining time. Of its 523 CPU seconds, 236 compile this module and its tests, 100 link the 98 test binaries,
120 compile the dependencies and 53 the standard library. A further package with tests thus costs over a second of CPU time.

**Choice.** The slowest tests now run only when they are selected, which CI does. None was changed otherwise. Most of them wait on the real clock for a timeout of the product,
so a cheaper variant would test other constants. The plain command keeps the simulation's 30 seeds, the ledger's property tests, and whole-cluster tests of the node, the gateway and the commands.

`SkipUnlessSelected` would also have removed these tests from CI's runs with the race detector, which select nothing. `SkipUnlessSelectedOrRace` keeps them there. The simulation's scripts
never ran with it.
