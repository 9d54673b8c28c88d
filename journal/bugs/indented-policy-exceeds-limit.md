# Indentation made a valid policy too large

**Found by** an independent model tester of the clients.

**Symptom.** `init` accepted a policy of 52 KB and indented it into `cluster.json`, and no node started. `verify` refused an audit bundle with such a policy after `jq .`.

**Cause.** The limit of 64 KiB applied to the raw text of an adopted policy too.

**Fix.** Only its canonical size counts. The ledger's check of a new policy is unchanged, so no rules version is needed.

**Test.** `TestIndentationDoesNotCountForAnAdoptedPolicy`.
