// Package rationale keeps the models' raw replies, which never enter a block.
//
// An author batches its replies into segments, compresses each, and Reed-Solomon codes it into n
// shards. Each voter holds one of them; package shardlayout says which. The package maintains these invariants:
//
//   - Durability. Disperse returns only when n-f holders have fsynced their shards. The base code has
//     f+1 data shards, so the segment then survives any f of them. At least f+1 of them hold its dictionary too.
//   - Authenticity. A holder accepts a shard only from its author, and never replaces it with one of
//     another root. A reader needs at least f+1 shards under one root, so one of them comes from an
//     honest holder, unless one is its own. That rule needs no key of the author, so it outlives key replacements. A single reply is
//     also proved by the digest in its vote.
//   - Isolation. Every queue, quota and concurrency limit belongs to one peer, so a Byzantine peer can
//     exhaust only its own. An excluded replica is neither served nor sent anything.
//   - Bounded repair. A holder rebuilds the shards that its peers list and that it lacks. When too
//     few holders answer, it stops after a few segments, however many are missing. Only a scan
//     asks relayed holders, within a budget.
//   - No amplification. Congestion lowers the bytes that the node requests and sends. Audits then download
//     one segment at a time and no shard in transit is rebuilt.
//   - Verified redundancy. Health.Progress is 1 only while this process has read, through the path of its file, its
//     shard of every segment that a vote requires, directly or as a dictionary. Exempt are the segments that
//     nobody can rebuild, and new ones that this node has never held. Any sign of damage withdraws it.
//   - Changes of the voters. Only VerifyShards counts as evidence for one, because it covers the newest votes too. A holder whose
//     shard index changes keeps serving the earlier shard until it has rebuilt the new one.
//   - Erasure. A holder replaces its shard only with one that holds all remaining replies of the segment, so they stay
//     readable however far the other holders are. It replaces the original only once so many voters have a shard that one
//     version keeps enough holders, or
//     once a peer has a rewrite that the tags prove complete. A dictionary has only tokens that several histories share.
//   - Retention. A segment's number is a time that is not before the admission of any attempt that
//     needs the segment, directly or as its dictionary. Dropping the segments below a number
//     therefore loses nothing that a later attempt needs.
//
// # Packages
//
// Service connects these parts:
//
//   - codec converts between replies, segments and shards.
//   - shardstore keeps a holder's shards on its disk.
//   - dispersal sends an author's shards to the holders, and receives those of other authors.
//   - retrieval serves and downloads shards, and rebuilds replies.
//   - repair rebuilds the shards that a holder lacks.
//   - clusterview and congestion hold the ledger's state and the link estimates that the last three use.
//
// # Stored format
//
// A segment's number is the time of its sealing in Unix nanoseconds, limited to the 10 s from the ledger's time, so
// a wrong clock cannot have it dropped early or kept. An author builds each compression dictionary from its recent replies, and
// stores it like a reply, in a segment of its own that uses none. That segment's number is 6 hours
// later, so it outlives the segments that use it. Earlier releases of formats 2 and 3 also wrote a high-rate
// code with n-f-1 data shards, which holders still accept, read and rebuild.
//
// A segment of 64 KiB or more has an index, unless an earlier release or an erasure wrote it. Each of its chunks is a run of
// replies that decodes alone. A reader tries those ranges of the data shards first, and accepts only the digest of the vote.
//
// An erasure rewrites a segment with k = 1. Its replies are then sorted, and a tombstone replaces each erased one.
// From rules version 6 each reply has a tag, by which an erasure finds it if no counted vote names it.
//
// Shards 0 to k-1 are consecutive equal parts of the zero-padded segment. The code is Reed-Solomon over
// GF(2^8) modulo 0x11d: at each offset, the byte of shard i is p(i), for one polynomial p of degree below k.
// Fixed-size integers are big-endian, sizes are in bytes, and a varint is unsigned LEB128.
//
//	segment:      version 1 (1) | body length (4) | dictionary segment (8) | dictionary SHA-256 (32) | body | tags, if any | index, if any
//	content:      the replies, each after its length as a varint
//	body:         the content as zstd frames if the dictionary fields are zero, and otherwise
//	              varint length, symbols as raw DEFLATE | varint length, offsets | literals as zstd frames
//	tags:         0xff | count (2) | for each: history hash (16), subject (32), SHA-256 of the reply (32) | 0xff
//	index:        the dictionary fields again (40) | chunks | length of those two (2) | version 1 (1)
//	chunk:        reply count (2) | offset in the segment (4) and length (4) of its symbols, of its offsets and of
//	              its zstd frame | the first 3 bytes of each reply's SHA-256
//	dictionary:   up to 30,848 entries of 8 bytes: a token of 1 to 8 bytes, padded with zeros.
//	              Only its first byte can be zero.
//	shard:        Shard of rationale.proto: author, segment number, RFC 6962 root over the SHA-256 of
//	              all shards, inclusion proof, data, k unless it is f+1, the dictionary segment, the layout
//	              and, if there are tags, their SHA-256 and the first 4 bytes of each
//	file header:  "QRTSHARD" (8) | version 1 (4) | random marker (8) | CRC-32C of those (4)
//	file record:  marker (8) | shard length (4) | CRC-32C of the shard (4) | shard
//
// Each symbol byte s appends one token to the content:
//
//	0 to 127:    dictionary entry s
//	128 to 247:  dictionary entry 128 + 256*(s-128) + the next offset byte
//	248 to 255:  the next s-247 literal bytes
//
// A shard file is named by its creation time in Unix nanoseconds, and may hold zeros between and after its
// records. shardstore/index_rows.go lists the rows of the index.
package rationale
