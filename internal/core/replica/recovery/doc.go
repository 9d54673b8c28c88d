// Package recovery keeps a restarted replica from contradicting the blocks and acknowledgements of its earlier
// incarnations, whatever its disk has lost. It decides from which round the replica may sign, and when it is ready.
//
// A replica acknowledges a round r only after a quorum has proposed in it. One honest member of
// that quorum is among any quorum that reports, and it reports at least r-1. A report counts only
// once the local DAG has reached its round, which makes an inflated report worthless and also
// proves that the replica has caught up.
package recovery
