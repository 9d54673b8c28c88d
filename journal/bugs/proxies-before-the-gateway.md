# A proxy took idle gateways out of service, and a firewall stopped a file

**Long polls.** The documented `wait=60s` raced the default timeout of nginx, which then marked each gateway as failed. New advice alone would have left
existing programs broken, so the gateway ends every wait after 45 s. With the 8 s of a read, that leaves 7 s. Six polls with `wait=60s` behind nginx then got
their empty pages after 45.0 s, and 12 of 12 later claims committed.

**Blocked rows.** A firewall's `403` for one long row stopped `submit` at that row in every run. No list of statuses can tell a blocked row from a blocked client:
intermediaries also answer with `200`, `202`, `302`, `406` or `500`, or close the connection. So `submit` posts an empty claim to the same route, and fails only the row
if the gateway's own `invalid_claim` comes back. Of 3,000 rows with one blocked, 2,999 then committed in each of two runs.

**Tests.** `TestEveryWaitEndsBeforeTheTimeoutOfAProxy` in `internal/gateway`, and `TestResponseOfAnIntermediaryFailsOnlyItsRow` in `internal/cli/batch`.
