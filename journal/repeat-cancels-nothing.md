# A repeated submission cancels no other

**Observation.** An independent model tester of the core sent amendments `~1` and `~2` in one request, which got `503` in a partition. It repeated only `~1` through another gateway.
After the partition, `~2` was admitted too, in 21 of 54 histories. With a new amendment instead of the repeat, that happened in 0 of 30.
The tester counted this as a submission that is admitted after a later one.

**Why the behavior stays.** The caller sent `~1` before `~2`, and they committed in that order. A repeat has the position of its first submission, and a `503` may still take effect.

A history's head could cover the request as well as the claim, so that the repeat would invalidate the signature of `~2`. That helps only if the first `~1` was lost.
If it was admitted, which a caller with a `503` cannot exclude, the repeat changes nothing and `~2` can still follow.
To cover that case, every repeat would have to cancel the submissions in flight. Callers await decisions by repeating them, so they would cancel their own next amendments. Neither variant was built.

The API's page now says that a repeat is not a later submission.
