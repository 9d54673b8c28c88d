# Strict identity providers refused the client, or renewed no session

**Found by** an independent model tester of the gateway, with a mock (cases api-8 and api-9).

**Symptom.** A refresh returned no ID token at a provider that needs the scope `openid` for it. A client that is registered with `client_secret_basic` got `invalid_client` if the provider also lists `client_secret_post`.

**Cause.** The library's refresh sends no scope, and the discovery document does not say which method one client is registered with. The mock of the tests checked neither.

**Fix.** A refresh names the requested scopes, and is repeated without them after `invalid_scope`, because the provider may have granted fewer. After `invalid_client` the gateway uses the other method, and keeps it.
The library's own detection was not used: it repeats after every error, and starts with the header, whose escaping LemonLDAP::NG reads differently. `interaction_required` now ends the session instead of giving `503`.

**Test.** `TestRefreshSuitsAStrictProvider`.
