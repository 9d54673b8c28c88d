# Caches, idle proxies and dropped connections

Each figure is one run of four nodes against a scripted endpoint on loopback.

## Response caches

A cache replayed the fixed outage probe, so an outage aborted 40 of 40 claims, and it replayed a first ballot as the second.

| Option | Verdict |
|---|---|
| `Cache-Control` | Sent, but a cache may ignore it. |
| A random `seed` or `user` | Not tried: a strict server refuses unknown members, and a cache may omit them from its key. |
| Random whitespace inside the claim's JSON | Chosen, for hedges, retries, second ballots and outage probes. The first request is unchanged, and so is the prefix that servers cache. |

The outage now aborts 3 of 40 claims and answers the rest with 503, as without a cache.

## Silent connections

A dropped HTTP/2 connection gave 503 for over 15 minutes. With a ping after 5 s of silence and a timeout of 5 s, the claim
in flight commits 11 s after the drop. HTTP/1.1 has no ping, so a request that times out closes the idle connections.

## Streams

`stream` is off by default, because a stream may lack the usage that the truncation check needs. The first retry after a
504 streams anyway: behind a proxy that closes idle connections, a claim then commits after 16 generations, and after 4 with the
setting. A lasting switch was rejected, because one 504 would then disable a server that refuses streams.
