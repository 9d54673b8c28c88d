# An idle node reports ready during a model outage

**Found by** a model's review of the design.

**Symptom.** `/readyz` was 200 after 10 s of an outage, and the first 5 of 10 claims aborted instead of getting 503.

**Cause.** Only a failed call or a silence under load started probes.

**Fix.** A node with a remote endpoint probes it after 5 s without a call. Claims that arrive between the start of an outage and its detection are still admitted and held for 15 s.

**Still open.** Unlimited probes [caused outages](idle-probes-spend-rate-limit.md), so each ten claims earn one. A node that has used them all notices an outage only at the next claim.
Detection within a fixed time takes one request for each such time, without end: 2,880 a day for 30 s. The node does not know its quota, so that would cause the outage
on a smaller one. The list of models needs no quota, but a proxy serves it while its model is down, and so does a provider whose quota is used up. It could reveal only a dead server or a revoked key, and was not built.

**Cost.** At most a tenth more calls, each with a reply of 16 tokens. A server that refuses or ignores that limit generates whole replies.

**Test.** `TestIdleNodeNoticesAnOutage`. The last check of `TestIdleProbesAddAtMostATenthToTheCalls` is expected to fail.

**Attempt.** A further probe after every 25 idle seconds made that check pass. It was not kept: it costs about 3,400 requests for each idle day, however few the claims, which exceeds the tenth and can exhaust a small quota.

**Bounded** by the [work queue](../work-queue.md) under rules version 5, which replaces the mechanisms above. An idle node checks its endpoint every 5 minutes, without a budget.
Its test is `TestIdleNodeNoticesAnOutageAndItsEndAfterAnyTime`.

**The list of models** is now requested every 18 s while a node is idle, and a change of its status starts a health check. That reveals a dead server, a failed proxy and a revoked key
within 30 s, at no cost in quota. `TestIdleNodeNoticesAFailedServerWithin30SecondsWithoutFurtherCalls` checks it.
The symptom remains if only the calls fail. A brief call every 25 s was rejected again, because four nodes on one account would make 14,000 a day. Expected to fail: `TestIdleNodeNoticesFailingCallsWithin30Seconds`.

## Fixed by brief calls

An idle node now sends a prompt that asks for one word after every 25 s without a reply. That replaces both the list of models and the whole claim every 5 minutes.

| | Before | Now |
|---|---|---|
| Failing calls are noticed within | 5 minutes | 30 s |
| Requests on an idle day | 288 whole claims and 4,800 lists | at most 3,456 brief calls |
| Share of a declared quota | unbounded | at most a tenth |

The earlier objection stands for an account with a small daily cap, which `model.json` cannot declare. A low `requests_per_minute` lengthens the interval there.
A fault that spares brief prompts, such as nearly exhausted credit, now shows only at the next claim.

A brief reply is no sample of the latency. The first version also let it end a streak of failures, and an idle node then did not abstain on a refused claim
within an hour in 9 of 14 seeds. The check after any failure now has a whole claim, and the abstention takes 180 to 302 s.

**Tests.** `TestIdleNodeNoticesFailingCallsWithin30Seconds`, `TestIdleNodeNoticesAFailedServerWithin30SecondsByBriefCalls`, `TestIdleChecksUseAtMostATenthOfADeclaredQuota` and
`TestIdleChecksDoNotPreventTheAbstentionOnARefusedClaim`. They replace the limit of 144 calls in 12 idle hours with one whole claim and 1,728 brief calls.
