package main

import (
	"slices"
	"testing"
	"time"
)

// newMembershipLog returns a checker whose log adds replica 7, and then swaps it for replica 0. A decision follows each change.
func newMembershipLog(t *testing.T) *checker {
	c := checkRecords(t, nil)
	withLearner := append(slices.Clone(c.initialMembers), member{"key", "a", roleLearner})
	swapped := slices.Clone(withLearner)
	swapped[0].Role, swapped[7].Role = roleRemoved, ""
	newCommand := func(changes ...memberChange) record {
		return record{Kind: "admin", Applied: true, Command: encodeJSON(t, adminCommand{Changes: changes})}
	}
	for index, r := range []record{
		newCommand(memberChange{"add", 7, "a", "key"}), {Kind: "epoch", Epoch: 1, Replicas: withLearner},
		{Kind: recordDecision, MembershipEpoch: 1, Supporters: []int{0, 1}},
		newCommand(memberChange{Action: "promote", Replica: 7}, memberChange{Action: "remove"}), {Kind: "epoch", Epoch: 2, Replicas: swapped},
		{Kind: recordDecision, MembershipEpoch: 2, Supporters: []int{1, 7}},
	} {
		epoch := []int{0, 0, 1, 1, 1, 2}[index]
		c.log = append(c.log, &entry{record: r, index: index, checkpoint: checkpoint{treeSize: index + 1, epoch: epoch},
			epochEnds: []int{2, 5}[:epoch], members: [][]member{nil, withLearner, swapped}[epoch]})
	}
	c.operations = []*operation{{entries: c.log}}
	return c
}

func TestValidMembershipChangesPassTheCheck(t *testing.T) {
	c := newMembershipLog(t)
	c.checkMembership()
	assertPassed(t, c.report, promiseMembership)
}

func TestMembershipViolationsAreDetected(t *testing.T) {
	for name, apply := range map[string]func(log []*entry){
		"epoch without a command":        func(log []*entry) { log[3].Applied = false },
		"skipped epoch":                  func(log []*entry) { log[1].Epoch = 2 },
		"change that no command names":   func(log []*entry) { log[4].Replicas[6].Family = "e" },
		"learner as a supporter":         func(log []*entry) { log[2].Supporters = []int{7} },
		"removed replica as a supporter": func(log []*entry) { log[5].Supporters = []int{0} },
		"wait for a removed replica":     func(log []*entry) { log[5].Ballots = []byte(`{"missing":[0]}`) },
		"answer of a learner":            func(log []*entry) { log[2].Ballots = []byte(`{"answers":[{"replica":7,"first":{"verdict":"deny"}}]}`) },
		"decision by the earlier voters": func(log []*entry) { log[5].MembershipEpoch = 1 },
		"old quorum after its epoch":     func(log []*entry) { log[5].checkpoint.epoch = 1 },
	} {
		c := newMembershipLog(t)
		apply(c.log)
		if c.checkMembership(); len(c.violations[promiseMembership]) == 0 {
			t.Errorf("%s: expected a violation of %s", name, promiseMembership)
		}
	}
}

func TestDecisionOfVersion6HasTheVotersOfItsAdmission(t *testing.T) {
	for firstStart, promise := range map[time.Duration]string{time.Second: "", 3 * time.Second: promiseMembership} {
		c := newMembershipLog(t)
		c.log[5].RulesVersion, c.log[5].MembershipEpoch, c.log[5].ClaimDigest = 6, 1, "late"
		c.observationTimes[5], c.contents["late"] = 2*time.Second, &content{firstStart: firstStart}
		c.checkMembership()
		assertOnlyViolation(t, firstStart.String(), c, promise)
	}
}

func TestMembershipLimitsAreEnforced(t *testing.T) {
	members := append(slices.Clone(checkRecords(t, nil).initialMembers), member{"key", "e", roleRemoved})
	for name, changes := range map[string][]memberChange{
		"family of three among seven": {{Action: "set_family", Replica: 6, Family: "a"}},
		"three removals among seven":  {{Action: "remove"}, {Action: "remove", Replica: 2}, {Action: "remove", Replica: 4}},
		"return of a removed replica": {{Action: "promote", Replica: 7}},
		"reused index":                {{Action: "add", Replica: 3}},
	} {
		if _, err := applyChanges(members, changes); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}
