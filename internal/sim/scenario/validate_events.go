package scenario

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lorvane/quorate/cluster"
)

var actionKeys = []string{
	"burst", "set_rate", "set_family", "kill", "wipe", "start", "backup", "restore", "pause", "resume", "partition", "heal", "set_network",
	"add_waiver", "remove_waiver", "retry",
}

// nodeState is the state of a node after the events validated so far.
type nodeState struct{ isStopped, isPaused, hasBackup, isWaived bool }

// validateEvents replays the events in time order, so that it also rejects an
// event that is impossible after its predecessors.
func (v *validator) validateEvents() {
	events := v.scenario.Events
	order := make([]int, len(events))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(events[a].At, events[b].At) })

	profiles := make(map[string]Profile)
	for _, family := range v.scenario.Models.Families {
		profiles[family.Name] = family.ApplyTo(v.scenario.Models.Defaults)
	}
	states := make(map[int]nodeState)
	for _, index := range order {
		event, eventKey := &events[index], formatElementKey("events", index)
		actions := slices.DeleteFunc(slices.Clone(actionKeys), func(action string) bool { return v.nodes.findLine(eventKey+"."+action) == 0 })
		if len(actions) != 1 {
			v.requireCondition(false, eventKey, "must have exactly one of the keys %s; has %d", strings.Join(actionKeys, ", "), len(actions))
			return
		}
		action := actions[0]
		key := eventKey + "." + action
		switch action {
		case "burst":
			requireRange(v, key, event.Burst, 1, maxClaimCount)
		case "set_rate":
			requireRange(v, key, *event.SetRate, 0, maxRate)
		case "set_family":
			profile, exists := profiles[event.SetFamily.Name]
			v.requireCondition(exists, key+".name", "unknown family %q", event.SetFamily.Name)
			v.requireCondition(event.SetFamily.SlotCount == nil, key+".slots", "cannot change during a run")
			profiles[event.SetFamily.Name] = event.SetFamily.ApplyTo(profile)
			v.validateProfile(key, profiles[event.SetFamily.Name])
		case "partition":
			v.requireCondition(len(event.Partition) >= 2, key, "must have at least 2 groups")
			for group, nodes := range event.Partition {
				v.validateNodes(formatElementKey(key, group), nodes)
			}
			v.validateNodes(key, slices.Concat(event.Partition...))
		case "heal", "retry":
			v.requireCondition(event.Heal || event.Retry, key, "must be true")
		case "set_network":
			requireRange(v, key+".node_mbit_s", event.SetNetwork.NodeMbitPerSecond, 0, maxRate)
		default:
			nodes := slices.Concat(event.Kill, event.Wipe, event.Start, event.Backup, event.Restore, event.Pause, event.Resume, event.RemoveWaiver)
			if event.AddWaiver != nil {
				key, nodes = key+".replicas", event.AddWaiver.Replicas
			}
			v.validateNodes(key, nodes)
			for _, node := range nodes {
				states[node] = v.applyNodeAction(key, action, node, states[node])
			}
			v.validateWaiverCount(key, states)
		}
	}
}

func (v *validator) validateWaiverCount(key string, states map[int]nodeState) {
	replicaCount, countsByCommittee := max(len(v.scenario.ListReplicas()), 1), map[int]int{}
	faultLimit := cluster.ComputeFaultLimit(replicaCount)
	for node, state := range states {
		if state.isWaived {
			countsByCommittee[node/replicaCount]++
			v.requireCondition(countsByCommittee[node/replicaCount] <= faultLimit, key, "at most %d replicas of a committee can have a waiver", faultLimit)
		}
	}
}

func (v *validator) applyNodeAction(key, action string, node int, state nodeState) nodeState {
	switch action {
	case "kill", "pause":
		v.requireCondition(!state.isStopped, key, "node %d is stopped at that time", node)
		state.isStopped, state.isPaused = action == "kill", action == "pause"
	case "resume":
		v.requireCondition(state.isPaused, key, "node %d is not paused at that time", node)
		state.isPaused = false
	case "add_waiver", "remove_waiver":
		v.requireCondition(action == "add_waiver" || state.isWaived, key, "node %d has no waiver at that time", node)
		state.isWaived = action == "add_waiver"
	case "backup":
		state.hasBackup = true
	case "wipe", "restore", "start":
		v.requireCondition(state.isStopped, key, "node %d is running at that time; it needs an earlier kill event", node)
		v.requireCondition(action != "restore" || state.hasBackup, key, "node %d needs an earlier backup event", node)
		state.isStopped = action != "start"
	}
	return state
}
