# Three restores failed as the runbook described them

**Found by** an independent model tester of the operator's tools.

| Symptom | Cause | Corrected step |
|---|---|---|
| The repair of a fork timed out, or left a node out, if the discarded side had changed keys and then accepted a loss. | The chosen side had received that acceptance, which holds the key changes, and the runbook used the earlier keys. | Use the discarded side's admin keys and nodes. |
| Nodes and gateways were restored from before a change of the admin keys. They refused the current admin, and obeyed the retired one. | Only the admin's directory held the change, and a node reads nothing from a key that it does not know. | Copy the admin's `epochs-N.jsonl` to restored node directories. |
| After a restore from before a gateway's key, `accept-loss` did nothing, and `add-client-key` then halted the nodes. | The nodes see that gateway's checkpoint only once they accept its key. | Add the key first, and then accept the loss. |

**Cost.** A fork repair cannot undo the key changes of an acceptance that has reached the chosen side. The admin changes those keys again afterwards.

**Test.** No code changed, so there is none. Each case passed on four real nodes with the corrected step.

## Two further gaps

The same kind of tester found both. Neither lost a record, and only the runbook changed.

| Symptom | Cause | Corrected step |
|---|---|---|
| `add-client-key` failed, and all nodes said `contradicts`. | The admin's own checkpoint of the lost addition halts the nodes first. | Accept the loss, and add the key once more. |
| At the third restore, `accept-loss` asked for the backups that it had been given. | The first loss had appended a kept key change, so the second accepted a longer log than any backup. | Pass `--keep-void-records`. |
