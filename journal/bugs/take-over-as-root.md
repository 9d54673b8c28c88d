# `take-over` as root stopped payments

**Found by** a model tester who followed the deployment guide (walkthrough-2).

**Symptom.** The feed stayed at `503`, and a restarted gateway exited with advice to delete its checkpoint.

**Cause.** The command left a checkpoint file that only root could read. `restore` did the same to a data directory.

**Fix.** Both refuse unless they run as the owner of the service's saved checkpoint, or that owner is root. An unreadable checkpoint now advises `chown`.
Changing the owner of each new file was rejected, because the store's library creates most of them. It costs nothing.

**Test.** `TestOnlyTheServiceUserWritesItsState`.
