# Three restores failed as the runbook described them

**Found by** an independent model tester of the operator's tools.

| Symptom | Cause | Corrected step |
|---|---|---|
| The repair of a fork timed out, or left a node out, if the discarded side had changed keys and then accepted a loss. | The chosen side had received that acceptance, which holds the key changes, and the runbook used the earlier keys. | Use the discarded side's admin keys and nodes. |
| Nodes and gateways were restored from before a change of the admin keys. They refused the current admin, and obeyed the retired one. | Only the admin's directory held the change, and a node reads nothing from a key that it does not know. | Copy the admin's `epochs-N.jsonl` to restored node directories. |
| After a restore from before a gateway's key, `accept-loss` did nothing, and `add-client-key` then halted the nodes. | The nodes see that gateway's checkpoint only once they accept its key. | Add the key first, and then accept the loss. |

**Cost.** A fork repair cannot undo the key changes of an acceptance that has reached the chosen side. The admin changes those keys again afterwards.

**Test.** No code changed, so there is none. Each case passed on four real nodes with the corrected step.
