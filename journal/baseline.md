# Baseline

Tag `baseline`, commit `6f88c5c6fa14`: the first build that decided claims end to end on 13
processes and passed `peak.yaml`. Later versions are measured against it.

Machine: 32 cores of an AMD EPYC (virtual), 128 GiB, otherwise idle; 13 nodes and the load on it.

| Measure | Result |
|---|---|
| `peak.yaml`, one run | 3,225 claims, 99.63% semantic commits, 0 undecided, 0 violations, 0 leader timeouts; p50 3.21 s, p99 7.44 s |
| `overhead.yaml --duration 25s`, three runs | overhead p50 167, 166, 167 ms; p99 188, 186, 187 ms |
| CPU of all nodes at 11 claims/s | 4.66, 4.36, 4.46 cores |
| Consensus bytes per claim at 11 claims/s | 424, 427, 423 KB |
| Highest sustained rate | about 1,600 decisions/s: 1,595 at 1,750 offered and 1,640 at 2,000; it collapsed at 3,000 (`throughput.md`) |

The same `peak.yaml` on a machine with a load average of 130 gave p99 9.7 s and 2 leader timeouts,
with no violation. Latency figures from a busy machine are worthless, and none is used elsewhere.
