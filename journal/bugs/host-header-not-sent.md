# A configured `Host` header was not sent

**Found by** an independent model tester of the clients and connectors.

**Symptom.** The node accepted `headers.Host` in `model.json`, and sent the host of `base_url`. A proxy that routes by that header could thus select another model.

**Cause.** `net/http` reads it only from `Request.Host`.

**Fix.** The adapter sets that field, and refuses a value that is no valid host.

**Cost.** None.

**Test.** `TestConfiguredHostHeaderIsSent`, `TestInvalidSettingsNameTheKeyAndNoSecret`.
