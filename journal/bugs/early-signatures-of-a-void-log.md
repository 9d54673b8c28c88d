# Signatures of the void log delayed the first certificates of a generation

A model's review of the design found it. The certifier keeps a peer's signatures on commits that it has not yet executed,
and kept them through an accepted loss. It checks only one signature of each peer on a commit, so a void one displaced
the valid one with the same commit index.

A new generation now discards them, at no cost. `TestNewGenerationDiscardsEarlySignatures` covers it.
