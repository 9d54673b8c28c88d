# The record of false token counts never expired

**Found by** a model, as an unconfirmed lead. The developer reproduced it on 13 real nodes.

**Symptom.** Four denying models had been behind a counting proxy. 31 s after its removal, their filler probes failed, and a long disputed claim was paid.

**Cause.** One filler probe with false counts kept split probes from replacing a failed one, until the node restarted or its settings changed.

**Fix.** The record expires 25 s after the latest such probe.

**Cost.** A node cannot tell whether the proxy is still there while every filler fails. After those 25 s it is [undetected again](outage-hides-truncation.md), until a filler is served.

**Test.** `TestFalseCountsExpireWithin30Seconds`.
