# `accept-loss` voided a log that a running node of format 1 held

**Found by** an independent model tester of the restore fixes.

**Symptom.** Three of four disks of a format 1 cluster were lost, and all nodes were upgraded. `accept-loss` kept 0 records although the fourth node was running, and an approved claim was then denied.

**Cause.** [An earlier fix](false-format-1-report.md) replaced the exit of the empty nodes with a halt, which permits an acceptance. A migrating node answers no client, so the command did not see its log.

**Fix.** A halted node with an empty log describes and endorses no acceptance for 10 s after each poll of such a peer. Its `/readyz` and the command's error name the peer and the procedure. A cluster that was created in a later format ignores the polls.

**Cost.** A faulty replica can block the acceptance of an empty log until the operator stops it, as it already could by claiming a longer log. The command fails only at its timeout.

**Test.** `TestEmptyLogIsNotAcceptedWhileAPeerOfFormat1Runs` in `internal/migration/compatibility`, and `TestPeerOfFormat1StopsOnlyTheAcceptanceOfAnEmptyLog` in `internal/node`.
