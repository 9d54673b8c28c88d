# The benchmark harness

## Overhead needs the deciding vote

`overhead_ms` subtracts the model latency of the vote that decided a claim, but a decision lists
only its supporters. Using the slowest supporter is wrong whenever the commit waited for a dissent
or an abstention: 46 of about 2,700 semantic commits with 10% divergence and 5% malformed replies.
That is above 1%, so the error, which can be seconds, would have become the p99. The report replays the
decision rule on the simulator's draws instead. `TestDecidingLatencyMatchesTheRule` shows that this
recovers the deciding vote on all of those commits. Adversaries' votes are not replayed, so with
adversaries the figure is an estimate.

## An open loop without a queue

A goroutine for each waiting arrival would take gigabytes at five times capacity. The generator
draws arrival times lazily and blocks on the in-flight limit. A late arrival keeps its scheduled
time, so the wait counts as latency and the backlog takes no memory.

Reads are a separate Poisson process. Tied to arrivals, they would stop whenever submissions are
blocked, which is during the faults that they are meant to test.

## The fault proxy

Toxiproxy was considered and not tried: its bandwidth limit is per connection, and a scenario limits
a node across its 24 or more connections. The relay here has one listener for each ordered pair of
nodes. A partition holds bytes instead of resetting connections, because a silent peer is the harder
case for failure detection. Scenarios without a network event bypass the relay.

## Ports

Ports that the kernel picks are free only at that moment. A restarted node needs its port again, and
in between an outgoing connection of any process can take it. `portlease` takes blocks from below
the ephemeral range and locks each block by listening on a guard port, which needs no file and no
cleanup after a crash.

## Children end with their parent

`PR_SET_PDEATHSIG` exists only on Linux and follows the parent's thread, which the Go runtime may
end. Each child instead holds a pipe from its parent and exits at end of file. A child under SIGSTOP
cannot read, but it has its own process group, and the kernel sends SIGHUP to an orphaned group
with a stopped member. After SIGKILL of `quorate up` with one node stopped, all five children ended.

## Cost of the load generator

Offered 10,000 arrivals and 10,000 reads a second for 10 s, against 4 nodes on a busy machine that
refused half of the arrivals, the benchmark process used 19 s of CPU: 0.19 ms for each arrival with its
read, or 0.38 ms for each decided claim. Most of that is the Go client. Verifying every result a
second time in the checker is 21% of the profile, and generating claims is 4%. The second
verification stays, because the client is part of what is being checked.
