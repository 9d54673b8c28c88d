package diagnosis

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lorvane/quorate/client/internal/lossacceptance"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// isolatedRepairs holds the repair of a halted node whose committee serves without it.
var isolatedRepairs = []struct {
	cause wire.HaltCause
	step  string
}{
	{wire.HaltCause_HALT_CAUSE_CONTRADICTED, "Replicas %v are on another log. Move their data directories away, and restart them."},
	{wire.HaltCause_HALT_CAUSE_VOID_COMMITS, "Replicas %v hold commits that an accepted loss has voided. Move their data directories away, and restart them."},
	{wire.HaltCause_HALT_CAUSE_LOSS_ENDORSED, "Replicas %v have endorsed a loss that was never accepted. Delete their endorsed-loss.json, and restart them."},
	{wire.HaltCause_HALT_CAUSE_EPOCH_OMITTED, "Replicas %v hold a key change that an accepted loss has omitted. Repeat that change. " +
		"Then move their data directories, witness.json and epochs-N.jsonl away, and restart them."},
}

func (o *observation) listReplicas(matches func(Node) bool) (replicas []int) {
	for _, n := range o.nodes {
		if matches(n) {
			replicas = append(replicas, n.Replica)
		}
	}
	return replicas
}

func (o *observation) listByState(state State) []int {
	return o.listReplicas(func(n Node) bool { return n.State == state })
}

func (o *observation) listByCause(cause wire.HaltCause) []int {
	return o.listReplicas(func(n Node) bool { return n.State == Halted && n.cause == cause })
}

func (o *observation) isServing() bool { return len(o.listByState(Ready)) >= o.quorum }

// selectStep prefers every step that can still bring records back to one that gives them up.
func (o *observation) selectStep() string {
	halted, unreachable, rejecting := o.listByState(Halted), o.listByState(Unreachable), o.listByState(Rejecting)
	switch {
	case o.isServing():
		return o.selectIsolatedRepair()
	case len(rejecting) >= o.weakQuorumSize:
		return fmt.Sprintf("Replicas %v reject the checkpoints-N or epochs-N.jsonl of this admin directory. Restore its newest epochs-N.jsonl, "+
			`or, if the log has forked, follow "Repair a fork" in docs/guides/runbooks.md.`, rejecting)
	case len(o.nodes)-len(unreachable) < o.quorum:
		return fmt.Sprintf("Start replicas %v, or repair the network, because the quorum is %d. A node whose disk is lost starts with an empty data directory. "+
			"If they run with node directories from a backup, they may not know this admin key; give them the admin's epochs-N.jsonl if that has more lines.", unreachable, o.quorum)
	case halted == nil:
		return "No node has halted. Wait for the recovering ones, which may take their cold_start_wait, and repeat this command."
	case unreachable != nil:
		return fmt.Sprintf("Start replicas %v, or repair the network, because they may hold the newest records. Only if they are lost: %s", unreachable, o.selectHaltRepair())
	}
	return o.selectHaltRepair()
}

func (o *observation) selectIsolatedRepair() string {
	var steps []string
	var explained []int
	for _, repair := range isolatedRepairs {
		if replicas := o.listByCause(repair.cause); replicas != nil {
			steps, explained = append(steps, fmt.Sprintf(repair.step, replicas)), append(explained, replicas...)
		}
	}
	isUnexplained := func(n Node) bool {
		return n.State != Ready && n.State != Recovering && !slices.Contains(explained, n.Replica)
	}
	if replicas := o.listReplicas(isUnexplained); replicas != nil {
		steps = append(steps, fmt.Sprintf("Check that replicas %v run and reach their peers.", replicas))
	}
	return cmp.Or(strings.Join(steps, " "), "None.")
}

// selectHaltRepair considers only the nodes that have answered, of which one has halted.
func (o *observation) selectHaltRepair() string {
	contradicted, source := o.listByCause(wire.HaltCause_HALT_CAUSE_CONTRADICTED), o.selectSource()
	isAllHalted := len(o.listByState(Halted))+len(o.listByState(Unreachable)) == len(o.nodes)
	switch archiveErr := o.assessLoss(source.LogSize).CheckArchive(nil); {
	case o.listByCause(wire.HaltCause_HALT_CAUSE_FORMAT_1) != nil:
		return `The logs are empty, and a running node has data of format 1. Restore that data as in "Upgrade from format 1" in docs/old-versions.md. ` +
			"To discard it, stop the replica that the nodes name."
	case o.listByCause(wire.HaltCause_HALT_CAUSE_EPOCHS_DIVERGED) != nil, contradicted != nil && isAllHalted:
		return `The log has forked. Choose the side to keep, and follow "Repair a fork" in docs/guides/runbooks.md. If you have done its first three steps: ` +
			o.selectLossStep(source, "Run")
	case contradicted != nil:
		return fmt.Sprintf("Replicas %v have run on old backups before the newest data started. If that lasts, stop all nodes, keep a copy of their data, "+
			"give each the data with which you began the restore, and start them all at once.", contradicted)
	case archiveErr != nil && (!o.isRehearsal || source.LogSize == 0):
		return fmt.Sprintf("Paid records may be missing: %v.", archiveErr)
	case !isAllHalted && o.draft == nil:
		return "Only some nodes have halted. Repair any partition between them. If that does not end the halt, stop all nodes and start them again."
	}
	const advice = " Start any node on a newer backup. If there is none, run"
	if o.assessLoss(source.LogSize).CountVoidedRecords() > 0 {
		return o.selectLossStep(source, "Newer records were certified."+advice)
	}
	return o.selectLossStep(source, "Newer certified records may exist."+advice)
}

func (o *observation) assessLoss(keptSize uint64) *lossacceptance.Assessment {
	return lossacceptance.NewAssessment(o.states, o.weakQuorumSize, keptSize)
}

// selectSource returns the node from whose store a new generation would keep the most valid records.
func (o *observation) selectSource() Node {
	rank := func(isPreferred bool) int {
		if isPreferred {
			return 1
		}
		return 0
	}
	const voidCause = wire.HaltCause_HALT_CAUSE_VOID_COMMITS
	return slices.MaxFunc(slices.Concat(o.nodes, o.learners), func(a, b Node) int {
		return cmp.Or(rank(!a.isImporting)-rank(!b.isImporting), cmp.Compare(a.validCount, b.validCount), rank(a.cause != voidCause)-rank(b.cause != voidCause),
			cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.LogSize, b.LogSize), cmp.Compare(a.commitIndex, b.commitIndex))
	})
}

// selectLossStep puts introduction before the command if nothing stands in the way of accept-loss.
func (o *observation) selectLossStep(source Node, introduction string) string {
	importing := o.listReplicas(func(n Node) bool { return n.State == Halted && n.isImporting && n.LogSize > source.LogSize })
	switch {
	case importing != nil:
		return fmt.Sprintf("Replicas %v hold an unfinished state transfer, from which the log cannot continue. Start a node that has the rest. "+
			"If none is left, stop them and keep their data.", importing)
	case o.draft == nil || o.holderErr != nil && (source.commitIndex != o.draft.CommitIndex || source.LogSize != o.draft.Size):
		return fmt.Sprintf("The nodes hold different logs, of which that of replica %d is the best, with %d records. If it has logged `installed a certified snapshot`, "+
			"wait until it logs `fetched the archive`. Stop all nodes, move the data/store of every other one away and keep it, put a copy of that replica's there, and start all nodes. "+
			"If the copies show another size or generation, the replica is faulty: stop it, and put the stores back.", source.Replica, source.LogSize)
	case o.holderErr != nil:
		return fmt.Sprintf("Keep the data of the node that this names, and stop it only if its records are void or it has no more of them: %v.", o.holderErr)
	case o.draft.VoidRecordCount > 0:
		return fmt.Sprintf("The data predates an accepted loss, which may have voided its records from index %d. Keep it, and restore the backups with which that loss "+
			"was accepted, or later ones. If there are none, run `quorate admin accept-loss --keep-void-records`, which makes all %d records valid.", o.draft.GetInheritedSize(), o.draft.Size)
	case len(o.listByCause(wire.HaltCause_HALT_CAUSE_LOSS_ENDORSED)) >= o.weakQuorumSize:
		return "`quorate admin accept-loss` was interrupted. Run it again."
	case o.listByCause(wire.HaltCause_HALT_CAUSE_ABSENT_PARTIES) != nil:
		return fmt.Sprintf("Too many disks were restored to rule out newer records. Start the nodes, and a gateway for each client key, that the nodes name. "+
			"If one is lost, run `quorate admin accept-loss`, which keeps %d records; %s.", o.draft.Size, o.draft.DescribeUndecidedClaims())
	}
	return fmt.Sprintf("%s `quorate admin accept-loss`, which keeps %d records and permanently voids any later ones, of which %d are known; %s.",
		introduction, o.draft.Size, o.assessLoss(o.draft.Size).CountVoidedRecords(), o.draft.DescribeUndecidedClaims())
}
