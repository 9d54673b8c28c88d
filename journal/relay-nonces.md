# Expiring the relay's nonces

A node opened a session on any packet that named its current nonce, even if the peer had since given up its own. It then waited 16 ticks
in that session. Meanwhile a faulty neighbor kept an answer that did the same to the other end, and so alternated them for ever: no message arrived in 120 s.

Two fixes were rejected on paper.

- Closing a session when the peer shows another nonce makes the same alternation run at the speed of a round trip.
- A second nonce that can replace a running session converges only if the two ends' greetings do not cross, which the faulty neighbor can arrange on a slow link.

The chosen fix lets an unused nonce expire after 6 to 12 ticks. That is shorter than a session's timeout, so whatever a node signed before a dead session is useless
after it. It needs no new field and works with the previous release. One stale packet from just before a restart can still cost 28 ticks, once.
