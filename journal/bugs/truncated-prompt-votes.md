# A truncated prompt could vote (now a documented limit)

**Found by** a model's review of the design, and reproduced by an independent model tester.

**Symptom.** A server dropped an admission of fraud from the end of a prompt, and the claim was paid. Either a proxy reported its own token count, or the context had shrunk since the last probe.

**Cause.** The check trusted reported counts, and reused them for 10 minutes unless a prompt had over 6 bytes a token.

**Fix.** The markers of a filler probe now count even if the server reports usage. If the model twice loses some of them, and none of a brief filler, only prompts up to the length at which it repeats all may vote. Earlier evidence applies only to a prompt with at most 3% more bytes per token than a verified one, and any truncation voids all evidence.

**Still open: a counting proxy and a model that repeats no marker.** No test can detect this. Let server A cut each prompt to its context, and let server B give the
whole prompt to a model that disregards the same part. Both report the whole count, so they respond alike to every request. Only a reply that depends on the cut text could show that
it was read, and this model gives none on request. The one safe rule is to abstain on every long prompt of such a model, which drops its denials on servers that cut nothing.
`context_tokens` supplies the missing fact.

**Still open: a context that shrinks slightly.** A prompt that loses under 3% gets the response of a whole prompt with slightly longer tokens, so only a further request for each call can tell.
Such a prompt votes for up to 10 minutes. That request was tried, by never reusing a verified density:

| Measure | Reused evidence | A probe for each call |
|---|---|---|
| A reduction by 1% | missed | detected |
| Probes for 640 consecutive long claims | under 60 | 640, each of over twice the prompt's length |
| Slowest of four claims, on real nodes with four slots and a model of 6 s | 6.2 s | 12.2 s |

It was not kept. The probe needs a slot, so in plain use it takes up to half of the capacity of a small endpoint and makes timely answers late. A denial that misses the expiry
lets a claim be paid too, and that takes no change of the server. It would not cover servers with different contexts behind one address either, because another one may serve the probe.
Those, and a server that drops blocks behind a proxy with a nearly equal limit, are caught only by the density.

**A reduction by under half behind a counting proxy.** An independent model tester lowered a context from 16,384 to 10,000 tokens. A filler revealed it, but the next prompt lost 16% and voted.
A search discarded the evidence only if it found less than half of the known context. It now does so whenever the evidence may cover a prompt above its result.
The developer found the same mistake in the reuse of finished searches. They now apply only to prompts within the latest result, and a longer prompt costs one more search beside its call.
Until some filler reveals the reduction, such a proxy's responses do not change, so the previous section applies to a reduction of any size.

**Cost.** A background filler probe for each new extreme of density.

**Test.** `TestTruncationBehindACountingProxyIsDetected`, `TestSlightlyReducedContextIsDetectedAtOnce`, `TestTruncatedPromptOfANewLengthIsNoBaseline`, `TestSearchDiscardsTheEvidenceOfASomewhatLargerContext`, `TestEarlierSearchCoversNoPromptAboveTheLatestResult`, and `TestSearchesOfAnUnchangedContextAreReused` for the cost.
Expected to fail: `TestTruncationBehindACountingProxyIsDetectedWithoutMarkers`, `TestContextThatShrinksByOnePercentIsDetectedAtOnce`.

## Version 5

The [context is measured once](../context-measured-once.md), and the probes and their tests are gone. A context that shrinks unannounced, and a counting proxy whose model ignores the markers, still let a truncated prompt vote. Such a server now counts as a faulty replica, within the fault budget.

## Version 6

The tester of the known bugs showed the regression again (context-1): a server shrank to 4,096 tokens, and a narrative of 58 KB voted. The node ignored a count that was too low for the text, as one that omits cached tokens.

Such a reply now waits for one padded prompt of twice its count, also under a declared context. So does a count within 16 of a power of two, at most every 10 minutes.
If the server truncates the padding, the lower size applies until a later one passes. A server that omits cached tokens pays one padded prompt for each such reply.

That missed every loss under about 45%, for good if the new size was no power of two. A count is now also doubtful if the prompt has 3% more bytes for each token than any of the last 256.
The window is a number of prompts and not a time, so an idle node pays nothing, and at most one whole prompt in 256 waits by chance. With a spread of 7%, 2,000 whole prompts caused 4 padded ones.
A tester found that the first prompt alone was a poor baseline: with slow padded prompts, 20 to 38 of 250 whole claims of other lengths expired. The first 64 therefore judge only prompts within 5% of their lengths.
A further tester then made a truncated prompt of a new length the baseline, and 301 of 301 truncated claims were paid. Such a prompt now becomes a sample only after a padded one, which the second of its length starts in the background. The same case then paid 8, and with padded prompts of 35 s, 3 of 250 whole claims expired.
On four real nodes, a prompt that lost about a seventh of its text committed before, and now aborts.

**The first prompts.** The node's very first long prompt still became the baseline untested. If the server held less than `context_tokens` at the start, 300 of 300 truncated claims were paid, so a restart also undid a detection.
The developer and a model tester found this independently. A reply that no sample can judge now waits for a padded prompt that overlaps or follows its call, unless it is the first one and the context was measured within 10 minutes.
The wait ends at four fifths of the expiry, or before `request_timeout_ms`. A server that truncates reads at most twice as much of the padded prompt as of the claim, so it is not much slower.

| Four real nodes, single runs | Before | After |
|---|---|---|
| Truncated claims paid: the context shrinks after ten prompts, or before the start | 8 of 301, 300 of 301 | none; the first 21 abort |
| 250 whole claims with calls of 0.5 to 8 s: expired, p99 | | 0, 8.3 s |
| The same with calls of 7.5 s | 0, 8.1 s | 0, 16.7 s |
| The same with padded prompts of 35 s, or that hang | 1 and 9 expired | 0 and 0, with a p90 of 15 to 16 s |

A bound of 15 s after the reply let 26 and 29 of those last claims expire. Comparing with the samples alone, which lag while a padded prompt is slow, let 21 expire.

A tester then broke the wait. With `max_concurrency` of 8 and padded prompts that hang, waiting replies held the slots, and 38 of 120 whole claims committed. And one `429` left an untested baseline for good, which paid 80 of 80.
No reply waits now under a declared limit, or once a padded prompt has been late. An untested baseline repeats its padded prompt until there is a result. Those cases now commit 120 of 120, and pay the 22 claims that precede the retry. The table predates this.

A further tester broke that repair twice. One truncated prompt that no padded prompt had followed hid all later ones of a lower density, and 5 of 5 were paid. Only a prompt that awaits a result now does so (`TestUntestedPromptHidesNoLaterTruncation`).
And a padded prompt beyond `tokens_per_minute` was repeated for ever, so 3 of 38 claims committed. The first test is now omitted if it needs over a tenth of that quota (`TestFirstPromptSpendsLittleOfATokenQuotaOnPadding`). Such a node takes its first long prompt as the baseline, untested, so a server that truncates from the start goes unnoticed: 12 of 12 claims were paid at 100,000 tokens a minute.
The next tester showed that one `429` ended the test of an awaited prompt for good. It is now repeated as that of the baseline is (`TestRejectedPaddedPromptHidesNoLaterTruncation`).

**Cost.** About three padded prompts at each start, also under a declared context, and up to twice the latency for the long claims that meet them. They count toward a declared quota. In the first 12 s after a start, such waits let 4 of 448 claims with one dissenter expire, and none of 224 before.

**Still open.** A prompt votes until one loses more than 3% plus the spread of the recent ones. So do the first prompts until their padded prompt returns, if the model has a declared limit, or if that prompt fails or outlasts the bound; without the bound, about a tenth of the whole claims above expired. A whole prompt that waits by chance can expire if its padded prompt is slow. Its response equals that of a whole prompt with longer tokens, so only the request for each call that was rejected above can tell. The counting proxy is unchanged.

**Test.** `TestReducedContextIsDetected`, `TestSlightTruncationAtAUsualContextSizeIsDetectedOnceTheResultIsOld`, `TestCountThatOmitsCachedTokensVotesAfterOnePaddedPrompt`, `TestSlightlyReducedContextIsDetectedAtOnce`, `TestTruncatedPromptOfANewLengthIsNoBaseline`, `TestFirstLongPromptDoesNotVoteIfTheServerHoldsLessThanExpected`, `TestSlowPaddedPromptDelaysNoFirstPromptBeyondItsTimeouts`, `TestNoFirstPromptWaitsUnderADeclaredLimit`, `TestUntestedBaselineRepeatsItsPaddedPrompt`, `TestWholePromptsOfVaryingDensityCauseFewPaddedPrompts`.
Expected to fail: `TestContextThatShrinksByOnePercentIsDetectedAtOnce`, and the first prompt of `TestPromptThatHasVotedBeforeItsSlowPaddedPromptIsNoBaseline`.
