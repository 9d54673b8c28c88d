# An admin command could succeed on a stale status

**Found by** a model's review of the design.

**Symptom.** With one liar and four lagging nodes, a command that reverses a recent one could report that no change is needed.

**Cause.** The status takes any value that f+1 nodes report, which is not linearizable.

**Fix.** Admin commands use `GetAdminStatus`. It merges only reports that follow equally many commands and exclusions, and only if a quorum reports no more than that. The quorum includes an honest signer of every certified command.

**Cost.** The read needs a quorum of truthful replies, as the execution does.

**Test.** `TestAdminStatusIncludesEveryCertifiedCommand` in `client`, which also shows the stale answer of the ordinary status.
