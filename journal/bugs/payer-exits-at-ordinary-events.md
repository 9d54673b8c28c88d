# The payer exited at a failover, a revoked gateway key or a token rotation

**Found by** an independent model tester of the gateway and the payers.

**Symptom.** The payer exited with status 1 when its database was a standby for 5 s, when the key of one of its two gateways was revoked, and when a long poll ended with the old token.

**Cause.** It took a read-only transaction, and the first `4xx` response of any gateway, as final.

**Fix.** It connects only to a writable server, detects a vanished host with keepalives, and retries a read-only transaction. A revoked gateway key and any page of a proxy are outages.
It exits only after every gateway has refused five requests in a row, for each of which it reads the token file again.

**Cost.** A wrong token ends the payer after 5 s for each gateway. A URL that is no gateway is retried with a warning, as a closed port is.

**Tests.** `TestPayerOutlastsAReadOnlyDatabase` and `TestPayerExitsOnlyIfEveryGatewayKeepsRefusingItsToken` in `examples/python`.
