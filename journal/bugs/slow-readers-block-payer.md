# Slow readers blocked the payer, and polls could take every connection

**Found by** an independent tester of the limits, a model. The second was its lead.

**Symptom.** Two tokens each read eight full pages at 100 kbit/s, and every request of the payer got `503`. Polls of a feed over HTTP/1.1 had no bound, so submissions could find no connection.

**Cause.** A read holds its reservation until the last byte is written, and two tokens could fill the pool. Only waits for a claim took a wait slot.

**Fix.** While the pool is full, each token gets one request from a second pool of that size. Polls have a sixteenth of the connections, and beyond that count as bulk requests.
To shrink a reservation during the write would only raise the number of slow readers that fill the pool.

**Cost.** Reads may hold 440 MiB instead of 220. It now takes 16 tokens with slow reads of the largest pages to block a payer, or four that export claims.

**Test.** `TestSlowReadersOfManyTokensLeaveAPageToThePayer`, `TestOverflowServesOneRequestOfEachOwner`, `TestPollsOfAFeedLeaveConnectionsForSubmissions`.
