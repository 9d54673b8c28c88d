# Transport: silent peers and memory bounds

## Detecting a silent peer

Consensus stops waiting for a disconnected leader, so a paused or partitioned peer should be
noticed in about 3 s. gRPC's client keepalive has a minimum interval of 10 s. TCP keepalive misses
a paused process, whose kernel still answers.

The client therefore closes a connection after 3 s without a byte, and the server, whose minimum
is 1 s, pings after 1.25 s. A server pings only when it receives nothing, so a client that streams
without replies would time out. Streams carry heartbeats for that reason. The rationale connections
close after 8 s without use.

At first a process that stalled for 3 s lost its connections, because a deadline expires even if data
has arrived meanwhile. The new handshakes then timed out too, and the failed probes opened tunnels, all on
a machine without spare CPU time. The client now waits in steps and counts each at its nominal length, the
relay counts ticks of its own loop, and the server, which only frees resources, waits 10 s.

That was not enough. Go ran the goroutines of expired timers seconds before those whose data had arrived, so
steps and ticks did not stretch. Each now also yields to the global run queue. With 13 nodes in one process on
one thread under the race detector, one run of 80 s each:

| Version | Peers reported as relayed | Claims decided in sequence |
|---|---|---|
| Tunnels (`357ad32`) | 31 | 1 |
| Steps and ticks | 35 | 0 |
| Those, yielding | 0 | 1 |
| Heartbeats yield too | 0 | 2 |

`ClientConn.ResetConnectBackoff` would reconnect as soon as a peer's inbound stream arrives, but
gRPC 1.86 iterates a map there without its lock, and the race detector caught it. The backoff is
capped at 500 ms instead.

## Bounding memory

gRPC's connection window does not bound memory, because it is replenished on receipt.

| what a caller can do | bound |
|---|---|
| Open many calls with 16 MiB messages | 8 calls for a replica key. A client key has 1,024, of which 16 may hold a large request; the others buffer 512 KiB each. |
| Send 16 MiB of empty elements, which decode to many times that | The codec counts elements before it decodes. |
| Cancel calls faster than their handlers finish | Shard reads take a semaphore of the caller. |
| Never read responses | gRPC keeps a unary response after its call has ended. `FetchShards` is a stream whose last send waits for the first to leave. |

[client-shares.md](client-shares.md) describes the limits of client keys.
