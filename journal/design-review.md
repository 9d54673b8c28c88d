# Design review

## Problem

The packages were written in parallel, so the same small logic could exist several times, and the
manual had never been followed from its first line. This review had no part in the code. It looked
at layout, duplication, dead code, names and the docs, and changed no product behavior.

## Method

| Question | How |
|---|---|
| Is logic repeated? | A search for runs of 5 or more equal lines outside generated code, and searches by idiom (`OnesCount64`, `time.After`, `NewKeyFromSeed`, file writes) |
| Is anything dead? | `deadcode` with and without tests, and reference counts of exported names and proto fields |
| Are the docs true? | Every link, anchor, path, test name and flag resolved against the tree; metric names against a running cluster and the source |
| Can a new user start? | The README and the deployment page from a fresh clone, on loopback |

The line-based search found almost only import blocks and struct shapes. Every twin that was mended
was too short for it, and came from the idiom searches. `deadcode -test` found nothing; the dead
functions were exported methods, or had callers only in tests.

## Mended

| Finding | Change |
|---|---|
| Consensus, the decision rule and the client each had a bit set of replicas | `internal/replicaset` |
| Nine packages had their own sleep that a context cancels | `internal/delay` |
| Key derivation in seven fixtures, and five accessors for a public key | `simkeys` and `signing.GetPublicKey`; the derived keys are unchanged |
| `block.VerifyItem` was tested, but the verifier uses `merklelog.VerifyInclusion` | Deleted; the test now checks the function that runs |
| Two getters with no caller in the product, and a file of placeholder imports | Deleted, and the modules tidied |
| About 80 unexported functions were a bare verb (`succeed`, `charge`, `advance`) | Renamed to a verb and a noun |
| The package map omitted half the packages, and said that no production package imports a simulator, although `launch` does | Rewritten; `depguard` enforces it, and rejected a trial import |
| The systemd units expect the binary and the TLS files at paths that the guide did not give, and its `init` example needed a policy file that it called optional | The guide gives the paths, and ends with a check |
| The release archive lacked the default policy and prompt that its docs refer to | Added |
| The conformance check's final reads had been given six times the time | Restored; see [promise-check.md](promise-check.md) |

## Left

| Finding | Reason |
|---|---|
| The ledger keeps replica masks as `uint64`, and a few others shift bits inline | The ledger's are protobuf fields, so the set type would add a conversion at each use. The others are one line each. |
| `conformance/` restates formats and Merkle proofs | It must share no code with the product. |
| `block.hashItems` computes an RFC 6962 root by hand | The library allocates for each vote. A test compares the two. |
| `deployment` and `storage` each sync a directory | Sharing 7 lines would link Pebble into the Go client. |
| The client has its own sleep | It also ends when the client closes. |
| Only tests call `block.Parse`, which is `Decode` and `Verify` | Four packages' tests would each repeat it. |
| Two test functions, `listRange` and an unwrap that panics, exist twice; the two `main` functions are alike | A shared package would be longer than they are. |
| Exported names such as `claim.Parse` and `Client.Get` are one word | The package or the type supplies the noun, as is usual in Go. |
| The ledger and client fixtures build their own committees | They need families, addresses and client keys that the shared one lacks. |

## Results

All on a 32-core machine with a load average of 40 to 175 from other processes.

| Check | Commit | Result |
|---|---|---|
| `taskset -c 0,1 go test -count=1 ./...`, with a warm build cache | 537133e | passes in 4 min 16 s |
| `.ci/run` in a clean clone, on 8 cores | 537133e | passes in 3 min 43 s; 10 of 10 mutants caught |
| 16 packages that use processes, sockets or timers, 6 times each | f237f1d | no failure |
| Release archives for four platforms | 537133e | checksums verify |
| `quorate demo` outside the checkout, from the linux/amd64 archive and from `go install` | 537133e | both exit with 0 and report no broken promise |
| `promtool check rules`; `systemd-analyze verify` with the binary's path substituted | a894b26 or later | both pass |

The first runs of the test suite, at a894b26, failed in `TestStoredClusterResumes`: the block digest
had just changed, and the stored fixture was regenerated minutes later.

The deployment steps ran with 13 separate node directories, a gateway on TLS, a second client key and
a replica replacement. No unit was started under systemd, and only the linux/amd64 archive was run.
The model endpoint was `quorate sim serve`, which a cluster for real models refuses, so that claim
ended in the documented abort.
