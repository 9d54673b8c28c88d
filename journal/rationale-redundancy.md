# Knowing whether rationales exist

## The problems

1. A restarted node reported full redundancy before it had read a file. Damaging seven nodes in turn, each after
   the previous all-clear, lost all rationales of 192 of 200 claims.
2. After four old backups and two empty disks, rationales were gone and nothing said so.
3. Nine answers counted as proof of absence, which is false under the code that needs 8 of 13 shards.
4. An author that dispersed four shards and went silent held both retrieval slots, and 62 of 80 audits timed out.

## The all-clear

Comparing file sizes with the index would be instant, but misses flipped bits. The all-clear therefore waits for a
whole pass of the scrubber, which wraps around its saved cursor and repairs what it finds. The price is a late
all-clear on a large disk, so the first pass is bounded by a fifth of the disk's time and not by a byte rate.

Three more paths gave a false all-clear: a failed list counted as an empty one, postponed rebuilds did not count, and
a poll that skipped all queued segments saw no failure.

On 13 processes with data in memory, the all-clear now came 0.6 to 1.5 s after each start, and all 200 audits were whole.

## Counting lost segments

| option | result |
|---|---|
| Count the segments that peers list and repair cannot rebuild | Rejected on paper. A crash leaves partly dispersed segments that no vote names, and a segment that all holders lost is in no list. |
| Keep the set of holders of each segment | Rejected on paper. It takes 13 index writes for each segment, and trusts the peers' claims. |
| Look up the segment of each archived vote, and fetch the peers' shards of the missing ones | Chosen. It needs no new message, and a shard is its own proof. |

After the restore above, each restored node counted 1,278 lost segments within 5 s, and the audits lacked 1,278 rationales.
After killing all 13 nodes under load, all counts were 0. A survey downloads one batch at a time, so during a large rebuild its counts are lower bounds.

## Absence

Seven shards, two denials and four silent holders can be a saved reply with two liars and four stopped nodes, or
a withheld one with four Byzantine nodes. No reader can tell. Refusing the audit lets one author block all audits, and
calling the reply missing is false. The audit therefore completes and marks the vote `rationale_unreachable`.

A retrieval's timeout now starts at its arrival, so the waits of queued calls overlap. With eight slots and at
least 500 ms for each turn, one author's retrievals drain at 16 a second instead of 0.7. None of the 80 audits times out.

## Exact behavior in version 5

A node acknowledges a shard only after it has fsynced it and read it back through the file's path. If that read fails, it continues in a new file.

| check | when |
|---|---|
| Read all shards | At each start, and every 24 hours. A pass reads for a fifth of its time, so it takes longer than that only if the node needs over 4.8 hours to read its data |
| Read all shards of one file | After any read of the file has failed, and within 30 s of its removal or truncation |
| Compare the shards with the votes and with the peers' lists | At each start, and every 30 s |

The node rebuilds each missing or corrupt shard from k others. A vote *requires* the segment that it names, and the segment with that one's
compression dictionary. `quorate_shard_rebuild_progress` is 1 only while the node has read its shard of every required segment and has seen no
damage since. It does not wait for lost segments, for those that a Byzantine author has coded wrongly, or for shards of the last minute that it has never held.
Below 1 it is the mean of two shares, the shards stored and the votes compared with them, and at most the share of shards read since the start. If it stays there, the log names the authors of the pending shards. Shards that earlier releases wrote do not name their dictionary, so only the peers' lists cover it.
