# A token's authority

## Problem

A token with the scope `resolve` overturned a $4,500 claim with a coverage limit of its own, and $9,000,000 was owed.
A gateway cannot bound a submission, because only the ledger knows what the models will award.

## Options

None of the rejected options was built.

| Question | Chosen | Rejected |
|---|---|---|
| How it is signed | Appended to the signed token name. Rules version 2 sees an invalid name and refuses, on old and new nodes alike. | A new field needs a second signature format, and an old node would drop the batch without a receipt. |
| A commit above the limit | It is held as `payout_limit`. | Refusing a claim by its claimed amount bounds nothing under a policy that allows more. |
| Comparing declared facts | Through the claim digest, so an overturn with facts must repeat the narrative too. | A digest of the facts in each record would disclose a diagnosis to anyone who tries its few values, also after retention. |
| Which claims may be repeated | The original and the newest 64 records. | The whole history would make one request cost any number of reads. |
| Before the activation | A restricted request gets `rules_inactive`. | Checking in the client would duplicate the ledger's rules for the duration of an upgrade. |

Each new member of a JSON input is a way to fork a mixed committee, even with the value `null` or `false`. The ledger therefore refuses
`action`, `allow_decrease` and an accusation's `history.resolution` under version 2 by their presence.
