package bench

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/bench/faultproxy"
	"github.com/lorvane/quorate/internal/bench/history"
	"github.com/lorvane/quorate/internal/localcluster/supervisor"
	"github.com/lorvane/quorate/internal/sim/scenario"
)

func isNetworkFault(event scenario.Event) bool {
	return event.Partition != nil || event.Heal || event.SetNetwork != nil
}

// isFault reports whether the fault player applies event. The load generator applies burst and
// set_rate, and the nodes apply set_family.
func isFault(event scenario.Event) bool {
	return event.Burst == 0 && event.SetRate == nil && event.SetFamily == nil
}

// findFaultOnset returns the time of the first fault in s, or history.Never.
func findFaultOnset(s *scenario.Scenario) time.Duration {
	onset := history.Never
	for _, adversary := range s.Adversaries {
		onset = min(onset, adversary.From)
	}
	for _, event := range s.Events {
		if event.Kill != nil || event.Pause != nil || event.Partition != nil || event.SetNetwork != nil || event.SetFamily != nil {
			return min(onset, event.At)
		}
	}
	return onset
}

// recovery is a start, resume or heal event.
type recovery struct {
	description string
	at          time.Duration
	// readyAt is when all started nodes were ready, or history.Never.
	readyAt time.Duration
}

// faultPlayer applies the fault events of a scenario in order.
type faultPlayer struct {
	*run
	stopped, paused map[int]bool
	// unavailableFamilies holds the families whose models are in an outage.
	unavailableFamilies map[string]bool
	partition           [][]int
	outages             []history.Outage
	recoveries          []*recovery
	readinessProbes     sync.WaitGroup
	// operatorActionsDone is closed once no waiver or retry event remains.
	operatorActionsDone chan struct{}
}

func newFaultPlayer(r *run) *faultPlayer {
	player := &faultPlayer{run: r, stopped: map[int]bool{}, paused: map[int]bool{}, unavailableFamilies: map[string]bool{}, operatorActionsDone: make(chan struct{})}
	player.updateOutages(0)
	return player
}

// playEvents returns when ctx ends or an event fails.
func (p *faultPlayer) playEvents(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer p.readinessProbes.Wait()
	defer cancel()
	events, awaitedCount := p.Scenario.Events, 0
	for index, event := range events {
		if isOperatorAction(event) {
			awaitedCount = index + 1
		}
	}
	if err := p.playInOrder(ctx, events[:awaitedCount]); err != nil {
		return err
	}
	close(p.operatorActionsDone)
	if err := p.playInOrder(ctx, events[awaitedCount:]); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

func (p *faultPlayer) playInOrder(ctx context.Context, events []scenario.Event) error {
	for _, event := range events {
		if !p.sleepUntil(ctx, event.At) {
			break
		}
		appliedAt := p.getOffset()
		if change := event.SetFamily; change != nil && change.Outage != nil {
			p.unavailableFamilies[change.Name] = *change.Outage
			p.updateOutages(appliedAt)
		}
		if !isFault(event) {
			continue
		}
		description, err := p.applyEvent(ctx, event)
		if err != nil {
			return fmt.Errorf("%s at %s: %w", description, event.At, err)
		}
		p.updateOutages(appliedAt)
		if event.Heal || event.Start != nil || event.Resume != nil {
			p.trackRecovery(ctx, &recovery{description, appliedAt, history.Never}, event.Start)
		}
		p.Logger.Info("event", "at", event.At, "action", description)
		if p.ObserveFault != nil {
			p.ObserveFault(description)
		}
	}
	return nil
}

func (p *faultPlayer) applyEvent(ctx context.Context, event scenario.Event) (description string, err error) {
	children := p.target.children
	switch {
	case isOperatorAction(event):
		return p.applyOperatorAction(ctx, event)
	case event.Kill != nil:
		setMembers(p.stopped, event.Kill, true)
		setMembers(p.paused, event.Kill, false)
		return applyToNodes("kill", event.Kill, children.KillNode)
	case event.Start != nil:
		setMembers(p.stopped, event.Start, false)
		return applyToNodes("start", event.Start, children.StartNode)
	case event.Pause != nil:
		setMembers(p.paused, event.Pause, true)
		return applyToNodes("pause", event.Pause, children.PauseNode)
	case event.Resume != nil:
		setMembers(p.paused, event.Resume, false)
		return applyToNodes("resume", event.Resume, children.ResumeNode)
	case event.Wipe != nil:
		return applyToNodes("wipe", event.Wipe, children.WipeNode)
	case event.Backup != nil:
		return applyToNodes("backup", event.Backup, children.BackUpNode)
	case event.Restore != nil:
		return applyToNodes("restore", event.Restore, children.RestoreNode)
	case event.SetNetwork != nil:
		p.target.network.SetConditions(faultproxy.Conditions(*event.SetNetwork))
		return fmt.Sprintf("set_network %+v", *event.SetNetwork), nil
	}
	p.partition = event.Partition
	p.target.network.SetPartition(event.Partition)
	if event.Heal {
		return "heal", nil
	}
	return fmt.Sprint("partition ", event.Partition), nil
}

func setMembers(set map[int]bool, nodes []int, isMember bool) {
	for _, node := range nodes {
		if isMember {
			set[node] = true
		} else {
			delete(set, node)
		}
	}
}

func applyToNodes(name string, nodes []int, apply func(node int) error) (description string, err error) {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return apply(node) })
	}
	return fmt.Sprint(name, " ", nodes), group.Wait()
}

func (p *faultPlayer) trackRecovery(ctx context.Context, event *recovery, startedNodes []int) {
	p.recoveries = append(p.recoveries, event)
	if len(startedNodes) == 0 {
		return
	}
	p.readinessProbes.Go(func() {
		for _, node := range startedNodes {
			if supervisor.WaitUntilReady(ctx, p.target.nodes[node].metricsAddress) != nil {
				return
			}
			p.checkPreloadedLog(ctx, node)
		}
		event.readyAt = p.getOffset()
	})
}

// isInOutage reports whether some committee has more than f replicas that are Byzantine,
// stopped, paused, without a model or outside the best side of the partition.
func (p *faultPlayer) isInOutage() bool {
	byzantine, size := p.listByzantine(), p.getCommitteeSize()
	replicas, sides := p.Scenario.ListReplicas(), p.partition
	if sides == nil {
		sides = [][]int{nil}
	}
	partitioned := slices.Concat(sides...)
	for committee := range p.target.config.Committees {
		hasQuorum := func(side []int) bool {
			correctCount := 0
			for node := p.toNode(committee, 0); node < p.toNode(committee, size); node++ {
				isReachable := slices.Contains(side, node) || !slices.Contains(partitioned, node)
				hasModel := !p.unavailableFamilies[replicas[node%size].Family]
				if isReachable && hasModel && !p.stopped[node] && !p.paused[node] && !byzantine[p.toReplica(node)] {
					correctCount++
				}
			}
			return correctCount >= cluster.ComputeQuorum(size)
		}
		if !slices.ContainsFunc(sides, hasQuorum) {
			return true
		}
	}
	return false
}

func (p *faultPlayer) updateOutages(offset time.Duration) {
	wasInOutage := len(p.outages) > 0 && p.outages[len(p.outages)-1].End == history.Never
	switch isInOutage := p.isInOutage(); {
	case isInOutage && !wasInOutage:
		p.outages = append(p.outages, history.Outage{Start: offset, End: history.Never})
	case !isInOutage && wasInOutage:
		p.outages[len(p.outages)-1].End = offset
	}
}

// endOutage reverts the faults of a run that ended in an outage, so that it can be read back.
// Faults within the limit stay, because the data must be readable despite them.
func (p *faultPlayer) endOutage(ctx context.Context) error {
	if !p.isInOutage() {
		return nil
	}
	events := []scenario.Event{{Resume: slices.AppendSeq([]int{}, maps.Keys(p.paused))}, {Start: slices.AppendSeq([]int{}, maps.Keys(p.stopped))}}
	if p.partition != nil {
		events = append(events, scenario.Event{Heal: true})
	}
	for _, event := range events {
		if _, err := p.applyEvent(ctx, event); err != nil {
			return err
		}
	}
	return nil
}
