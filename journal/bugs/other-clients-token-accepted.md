# An access token of another client was accepted

**Found by** an independent model tester of the gateway (case api-6).

**Symptom.** A JWT with the gateway's audience, issued to another application, could set a total if its provider named the client in `appid` or `cid`.

**Cause.** A token in which the gateway found no client counted as its own. That is true only of an ID token.

**Fix.** Each of the four known claims must name the gateway's client if it is present. A token with a scope and no nonce is an access token, and is refused unless one of them does, so an unknown spelling fails closed.

**Cost.** A service account whose provider uses a fifth spelling needs an entry in `audiences`.

**Test.** `TestProviderTokensAreVerifiedAndLimited`.
