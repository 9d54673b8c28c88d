# A void record made one node refuse a resolution that the others accepted

A model developer found it from a tester's lead, in a test of the ledger and before the release of rules version 4. It was not shown on real processes.

- **Symptom:** After a state transfer over void records, a node refused a resolution for lack of its policy, so its log differed from that of its peers.
- **Cause:** The store keeps the index of the first record that adopted each policy, and hides the policy until the log is that long. A void record's index stayed when the new log adopted the same policy sooner.
- **Fix:** An earlier adoption replaces the stored index.
- **Cost:** None.
- **Test:** `TestVoidAdoptionDoesNotHideAPolicyThatIsAdoptedAgain`.
