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

## Second review: the changes after 01d9605

This review covered the slot for every author, shared blocks, the vocabulary codec, direct I/O, the
new admission limiter and the runtime tuning. It had no part in that code, and changed no behavior
and no stored byte. It read the diff of all product code, and of the tests only names and comments.
It repeated the searches above, and matched the identifiers in comments and docs against the source.

`deadcode -test` found nothing, and every proto field has a reference. The lateness marks and the
zstd dictionary left no code behind. The line-based search again found only imports, struct shapes
and generated code.

### Mended

| Finding | Change |
|---|---|
| Four packages each wrote the non-blocking send that wakes a goroutine | `internal/wakeup` |
| The node's view copied the client keys on every `Advance`, and repeated the ledger's search | Both use one immutable `ledger.ClientSet`. No speed was measured or is claimed. |
| `leader_round` and `catchUp.leaderRound` named a commit's round, although a commit has no leader | `committed_round`, with the same field number |
| `MinLeaderTimeout` was no minimum of the leader timeout, which starts at 100 ms | `MinQuorumTimeout` |
| The child's side of supervision was in the parent's file | `supervisor/child.go` |
| Cache warming relies on the field order of a vote, and `maxSilentRounds` must equal the garbage-collection depth; only comments said so | A test for each |
| Nothing kept `uploadtest`, which links `testing`, out of the product | A `depguard` rule |
| Three test comments told of past failures, and four comments described replaced behavior or names | Rewritten |
| The format page said that archive rows are identical on all nodes, and that all key integers have 8 bytes | Corrected for shared blocks |
| No page said which votes a decision waits for, or described the wait while a replica equivocates | Added to the architecture page |

### Left

| Finding | Reason |
|---|---|
| The vocabulary codec is hand-written compression in a format that is kept for ever | No library offers it, and it halves the time on prose ([rationale-cost.md](rationale-cost.md)). It has a specification, a pinned segment and two fuzz targets. Its gain on a real model's replies is unmeasured, so it is the first thing to reconsider before a release. |
| `parseDollars` replaced a regular expression by hand-written checks | A property test compares it with the grammar. |
| The `stall` adversary still holds blocks for 0.9 s, which the grace period makes almost harmless | Changing it changes the scenarios. The costly timing, late for only half of the peers, is tested in virtual time and not on real processes. |
| `quorate_leader_timeouts_total`, `leader_timeouts` and `GetLeaderTimeout` also cover the wait for a quorum without equivocators | The first two are public names, and the deployment page defines them. |
| `reopeningFS` relies on which files Pebble opens for random reads | `TestTablesHoldNoDescriptors` would fail if tables kept their descriptors. |
| `enableDirectIO` ignores a refusal, which is a fallback | Buffered writes are equally durable, and an error would exclude file systems without direct I/O. |
| `voter.WaitForAdmission` passes a channel through a context | A parameter would change every `Advisor`, including the adversaries', for one caller. |
| The cluster simulation scans the ledger's key prefix `b` | It is a documented stored format, and the count only proves that the case was reached. |
| The limiter, the client and the runtime tuning each have a moving average | They differ in weighting and type, and each is one or two lines. |
| Two test packages cap `test.parallel` in `TestMain` | It is one line each. |
