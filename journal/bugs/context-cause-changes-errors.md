# A context's cause changed the meaning of the Go client's errors

**Found by** an independent model tester of the gateway.

**Symptom.** Under `errgroup.WithContext`, `Get` panicked, a committed claim was reported as `ErrNotFound`, and about 50 claims committed whose error matched `ErrOverloaded`.

**Cause.** The errors wrapped `context.Cause`, which `errgroup` sets to the error of another call.

**Fix.** The errors keep the cause's text, but wrap only `ctx.Err()`. The HTTP client of the commands had the same mistake in one place.

**Cost.** `errors.Is` no longer finds a cause in an error of the client. Callers read it from their context.

**Test.** `TestCauseOfAContextDoesNotChangeTheMeaningOfAnError` in `client`.
