# A claimant could silence a family with `</think>`, and a long denial abstained without usage

**Found by** an independent tester of model endpoints, a model (endpoints-12), and the tester of the review's leads (leads-6).

**Symptom.** Denials of two families became abstentions, and the claim was paid.

**Cause.** An abstention counted as consent. The guard against a quoted approval also discarded every denial.

**Fix.** Under rules version 6 both abstentions hold the payment. A denial after an ambiguous tag also votes, unless the claim has the word `verdict`, because a planted denial could displace a rival amount. The estimate of a reply without usage is unchanged.

**Cost.** A server without usage still sends a long denial to a person as an abstention.

**Test.** `TestClosingTagInTheNarrativeDoesNotEraseADenial`.
