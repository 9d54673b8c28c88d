# `accept-loss` reported success with the proposal of an earlier loss

An independent model tester of the operator's tools repeated `accept-loss --proposal loss.json` at a later halt. The
command printed "has started" and exited with 0, while a committee stayed halted.

An existing file replaced the draft, and an acceptance that had already taken effect passed every check. The command now
always drafts. It fails, and says to delete the file, if a halted committee is missing from the file or has halted again.

The command now also needs every committee to be ready or halted when the file exists.
`TestProposalOfAnEarlierLossIsRefused` covers both cases.
