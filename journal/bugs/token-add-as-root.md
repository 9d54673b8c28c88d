# Adding a token as root took the gateway down

**Found by** an independent model tester of the commands.

**Symptom.** After root had added the first named token, the gateway answered every request with `503`.

**Cause.** The command created `tokens/` with mode 0700 for root, so the gateway's user could not look for tombstones.

**Fix.** `token add` and `token revoke` refuse any user but the owner of the `token` file, and print the `sudo` prefix to use.

**Cost.** A script that runs them as root must switch the user.

**Test.** `TestOnlyTheOwnerChangesTheTokens` in `internal/config/deployment`.
