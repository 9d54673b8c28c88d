# A denial that quoted an object was counted as that object

**Found by** an independent model tester of the model connector.

**Symptom.** Models denied a claim in prose and quoted the approval that its narrative dictated, in a code fence. The claim was paid. A corrected amount after the fence was ignored too.

**Cause.** The parser accepted any prose before a fence, and checked the prose after it against six English word stems.

**Fix.** A reply is one object, with an optional fence and leading reasoning, and nothing else. Reasoning ends at the first unquoted closing tag of its own kind. If the opening tag is absent and the claim contains the closing one, the node abstains.

**Cost.** A model that puts harmless prose around its object now abstains. A server that enforces `response_format` produces none.

**Test.** `TestProseAroundTheObjectIsRejected`, `TestQuotedClosingTagDoesNotMarkADenialAsReasoning`.
