// Package rationale keeps the models' raw replies, which never enter a block.
//
// An author batches its replies into segments, compresses each, and Reed-Solomon codes it into n
// shards. Replica i is the holder of shard i. The package maintains these invariants:
//
//   - Durability. Disperse returns only when so many holders have fsynced their shards that the
//     segment survives any f of them. That is n-f holders for the base code, which has f+1 data
//     shards, and n-1 for the high-rate code, which has n-f-1. An author that does not get n-1
//     acknowledgements promptly repeats the replies in the base code, so f holders cannot stop it.
//   - Authenticity. A holder accepts a shard only from its author, and never replaces it with one of
//     another root. A reader needs at least f+1 shards under one root, so one of them comes from an
//     honest holder. That rule needs no key of the author, so it outlives key replacements.
//   - Isolation. Every queue, quota and concurrency limit belongs to one peer, so a Byzantine peer can
//     exhaust only its own. An excluded replica is neither served nor sent anything.
//   - Bounded repair. A holder rebuilds the shards that its peers list and that it lacks. When too
//     few holders answer, it stops after a few segments, however many are missing.
//   - All-clear. Health.Progress is 1 only after the process has read every shard that it inherited,
//     and has compared them with the lists of a quorum and with the votes.
//   - Retention. A segment's number is a time that is not before the admission of any attempt that
//     needs the segment, directly or as its vocabulary. Dropping the segments below a number
//     therefore loses nothing that a later attempt needs.
package rationale
