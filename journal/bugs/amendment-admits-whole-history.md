# One amendment admitted a whole waiting history beyond the admission limit

An independent model tester found it on real processes. It was a regression of [the fix for blocked keys](amendment-blocks-its-key.md), and was never released.

- **Symptom:** 54 amendments of one key waited for room. Another key amended the same history, all were admitted at once, and about 40 aborted.
- **Cause:** The ledger checked the reserved room of the key whose turn it was, but charged the admission to the key of the claim. That also enlarged the reserve.
- **Fix:** It checks the key that it charges.
- **Cost:** While an amendment waits behind claims of the key that holds the most room, its key has its turns within the admission limit, but no reserved room.
- **Test:** `TestAmendmentGivesAnotherKeysHistoryNoReservedCapacity`.
