// Package clustersim runs a whole committee of production replicas in virtual time. One seed
// determines the parameters, the workload and every fault, so a seed and a revision reproduce a
// failure.
//
// A run has two phases. The fault phase drops, delays and reorders messages, partitions the
// network, crashes and pauses processes, wipes and rolls back disks, and replaces replicas and the
// policy, while up to f replicas are Byzantine. Then the network heals and every honest replica
// runs, the Byzantine ones stay Byzantine, and the cluster must decide everything and converge.
// Safety is checked after every step of both phases.
//
// Byzantine replicas plus replicas that have not recovered from a disk loss never exceed f. A
// Byzantine replica runs the production code too: it misbehaves by running twice under one key,
// and by altering its votes, messages and replies.
//
// A timed run (timed.go) instead has the production parameters, a timely network and a model of
// bandwidth and CPU. Its Byzantine replicas follow an attackPlan, and an oracle checks every decision.
// search.go mutates such plans. docs/internals/simulation.md lists the commands.
package clustersim
