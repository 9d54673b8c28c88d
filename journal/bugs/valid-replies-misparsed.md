# Valid streams and reasoning blocks were misparsed

**Found by** an independent model tester of the model connector.

**Symptom.** A byte-order mark lost the first event, lines that end in CR failed, and a surrogate pair across two chunks was stored as two U+FFFD. A reply that quoted `</think>` lost its vote.

**Cause.** The reader split lines only at LF and decoded each chunk by itself. Reasoning ended at the first closing tag of any kind.

**Fix.** The reader follows the line and field rules of server-sent events, and decodes escapes after joining the chunks. Only an unquoted tag that matches the opening one ends the reasoning.

**Cost.** Two more copies of each reply.

**Test.** `TestStreamedReplyIsJoined`, `TestSurrogatePairMaySpanChunks`, `TestEquivalentRepliesHaveOneForm`.
