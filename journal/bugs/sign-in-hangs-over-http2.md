# Sign-in hung on every gateway with TLS

**Found by** an independent model tester of the gateway (cases api-1 and api-1b).

**Symptom.** `quorate login` failed after 30 s, and the console said that the gateway could not be reached. The request, which needs no token, also blocked its whole connection.

**Cause.** An HTTP/2 connection delivers nothing after the headers of a POST until the handler releases it, which keeps submissions in order. Only authenticated routes did that, and every test of sign-in used plain HTTP.

**Fix.** The one function through which every route passes releases the connection.

**Tests.** `TestNoPostBlocksItsHTTP2Connection` sends an unfinished POST to each path of the OpenAPI document. `TestBrowserSignsInAtARealProviderThroughTwoGateways` now runs over TLS with HTTP/2: through a balancer, directly from Chromium, and from the command's code.
