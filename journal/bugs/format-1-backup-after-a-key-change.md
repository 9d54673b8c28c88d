# Backups of format 1 could not be restored after a later key change

An independent model tester of the operator's tools upgraded from format 1, ran `set-admins`, and restored the backups of the upgrade.
Every node exited with "its epoch is 0, and the newest certified epoch is 1", so `accept-loss` was impossible too.

The migration required the log to end in the newest epoch of `epochs-N.jsonl`. It now converts and signs in the last epoch that
format 1 had certified, and uses the newest only to reach its peers. The migrated nodes halt, and the accepted loss keeps the key change.

A quorum of the keys of format 1 must still run, because they sign the migrated log. The fix costs nothing.
`TestRestoredBackupsMigrateDespiteAnEpochAfterTheFirstMigration` fails without it.
