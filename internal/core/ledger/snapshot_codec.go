package ledger

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/calibration"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// snapshotPartCount bounds the encoded groups of tallies that are in memory at once, to about 4 MiB.
const snapshotPartCount = 32

func (l *Ledger) buildGenesis() *wire.LedgerSnapshot {
	state := &wire.LedgerState{ArchiveDigest: make([]byte, sha256.Size), RulesVersion: l.config.RulesVersion}
	for _, replica := range l.membership.Replicas {
		state.Replicas = append(state.Replicas, &wire.ReplicaState{VerifierKey: replica.VerifierKey})
	}
	for _, key := range l.config.ClientKeys {
		state.Clients = append(state.Clients, &wire.AuthorizedClient{Name: key.Name, PublicKey: key.PublicKey})
	}
	return &wire.LedgerSnapshot{
		State:       state,
		Policies:    [][]byte{l.genesisPolicy.GetDocument()},
		Calibration: calibration.New(l.membership).Encode(),
	}
}

// encodeSnapshot yields the encoding of a wire.LedgerSnapshot in parts, each of which is valid until the
// next. The tallies are the last field, so groups of them are encoded concurrently and concatenated.
func (l *Ledger) encodeSnapshot(yield func([]byte) bool) {
	root := l.GetLogRoot()
	snapshot := &wire.LedgerSnapshot{
		Version: rowstore.FormatVersion, Position: l.position, State: l.state, LogSize: l.GetLogSize(), LogRoot: root[:],
		Policies:    [][]byte{l.policy.GetDocument()},
		Calibration: l.calibration.Encode(),
	}
	policyDigests := []claim.Digest{l.policy.GetDigest()}
	tallies := slices.AppendSeq(make([]*tally, 0, l.openTallies.Len()), l.iterateTallies)
	tallies = slices.AppendSeq(tallies, l.admissionQueue.iterateClaims)
	for _, open := range tallies {
		if policyDigest := open.policy.GetDigest(); !slices.Contains(policyDigests, policyDigest) {
			policyDigests = append(policyDigests, policyDigest)
			snapshot.Policies = append(snapshot.Policies, open.policy.GetDocument())
		}
	}
	if !yield(wire.Encode(snapshot)) {
		return
	}
	var parts [snapshotPartCount][]byte
	for section := range slices.Chunk(tallies, snapshotPartCount*elementsPerTask) {
		var tasks []func()
		for group := range slices.Chunk(section, elementsPerTask) {
			part := &parts[len(tasks)]
			tasks = append(tasks, func() { *part = appendTallies((*part)[:0], group) })
		}
		l.runTasks(tasks, len(section))
		for _, part := range parts[:len(tasks)] {
			if !yield(part) {
				return
			}
		}
	}
}

// appendTallies appends tallies to encoded as elements of wire.LedgerSnapshot.Tallies.
func appendTallies(encoded []byte, tallies []*tally) []byte {
	var votes voteBuffer
	var policyDigest claim.Digest
	element := &wire.LedgerSnapshot{Tallies: make([]*wire.Tally, 1)}
	for _, open := range tallies {
		policyDigest = open.policy.GetDigest()
		open.Facts, open.PolicyDigest, open.Votes = encodeFacts(&open.facts), policyDigest[:], votes.convertVotes(open.votes)
		element.Tallies[0] = open.Tally
		encoded = wire.Append(encoded, element)
		open.Facts, open.PolicyDigest, open.Votes = nil, nil, nil
	}
	return encoded
}

func decodeSnapshot(body []byte) (*wire.LedgerSnapshot, error) {
	snapshot := &wire.LedgerSnapshot{}
	if err := snapshot.UnmarshalVT(body); err != nil {
		return nil, fmt.Errorf("decode the snapshot: %w", err)
	}
	if snapshot.Version != rowstore.FormatVersion {
		return nil, fmt.Errorf("the snapshot has format version %d; this release reads version %d", snapshot.Version, rowstore.FormatVersion)
	}
	if snapshot.State == nil || len(snapshot.Policies) == 0 {
		return nil, errors.New("the snapshot lacks its state or its policy")
	}
	return snapshot, nil
}

// restoreSnapshot replaces the working state. It changes nothing if it returns an error.
func (l *Ledger) restoreSnapshot(snapshot *wire.LedgerSnapshot) error {
	membership, err := l.restoreMembership(snapshot.State)
	if err != nil {
		return fmt.Errorf("membership of the snapshot: %w", err)
	}
	rulesByEpoch, err := l.buildMembershipRules(snapshot.State)
	if err != nil {
		return fmt.Errorf("membership of the snapshot: %w", err)
	}
	calibrationState, err := calibration.Restore(membership, snapshot.Calibration)
	if err != nil {
		return fmt.Errorf("calibration of the snapshot: %w", err)
	}
	policies := make([]*checker.Policy, len(snapshot.Policies))
	for index, document := range snapshot.Policies {
		if policies[index], err = l.parsePolicy(document); err != nil {
			return fmt.Errorf("policy %d of the snapshot: %w", index, err)
		}
	}
	tallies := make([]*tally, len(snapshot.Tallies))
	for index, stored := range snapshot.Tallies {
		policyIndex := slices.IndexFunc(policies, func(policy *checker.Policy) bool {
			digest := policy.GetDigest()
			return slices.Equal(digest[:], stored.PolicyDigest)
		})
		if policyIndex < 0 || stored.Facts == nil {
			return fmt.Errorf("tally %d of the snapshot lacks its policy or its facts", stored.AdmissionIndex)
		}
		facts := decodeFacts(stored.Facts)
		if facts.History, err = decodeHistoryContext(stored); err != nil {
			return err
		}
		tallies[index] = newTally(stored, facts, policies[policyIndex])
		firstHead := signing.AdvanceHistoryHead(nil, tallies[index].claimDigest)
		tallies[index].isFirstInHistory = slices.Equal(stored.HistoryHead, firstHead[:])
		l.restoreVotes(tallies[index])
	}

	l.position, l.state, l.policy, l.calibration = snapshot.Position, snapshot.State, policies[0], calibrationState
	l.setMembership(membership, rulesByEpoch)
	l.calibration.SetParameters(&l.GetRules().Calibration)
	l.openTallies.Init()
	l.admissionQueue = newAdmissionQueue()
	l.auditLog.RestoreState(l.state)
	l.tallyIndexes = tallyIndexes{
		talliesBySubject: map[claim.Digest]*tally{}, talliesByRecordIndex: map[uint64]*tally{}, undecidedByIndex: map[uint64]*tally{},
		pendingByClaimID: map[string]*tally{}, pendingHistories: map[string]*pendingHistory{}, undecidedCountsByKey: map[string]int{},
		watermarks: l.computeWatermarks(),
	}
	for _, open := range tallies {
		l.auditLog.RetainClaim(open.ClaimLocation)
		if open.AdmissionQueueEntry != nil {
			l.admissionQueue.addClaim(open)
		} else {
			l.addTally(open)
		}
	}
	l.conditions = l.computeConditions()
	l.advanceFirstUndecidedIndex()
	return nil
}

// parsePolicy compiles a policy that the committee has adopted, unless it is the genesis policy.
func (l *Ledger) parsePolicy(document []byte) (*checker.Policy, error) {
	if slices.Equal(document, l.genesisPolicy.GetDocument()) {
		return l.genesisPolicy, nil
	}
	return checker.ParseAdoptedPolicy(document)
}

func encodeFacts(facts *claim.Facts) *wire.ClaimFacts {
	return &wire.ClaimFacts{
		ClaimId: facts.ID, Attempt: uint32(facts.Attempt), LossDate: facts.LossDate, ClaimedCents: facts.ClaimedCents,
		CoverageType: facts.Coverage.Type, LimitCents: facts.Coverage.LimitCents, DeductibleCents: facts.Coverage.DeductibleCents,
		EffectiveFrom: facts.Coverage.EffectiveFrom, EffectiveTo: facts.Coverage.EffectiveTo,
		NarrativeDigest: facts.NarrativeDigest[:], DeclaredFacts: string(facts.DeclaredFacts),
	}
}

func decodeFacts(stored *wire.ClaimFacts) claim.Facts {
	facts := claim.Facts{Terms: claim.Terms{
		ID: stored.ClaimId, Attempt: int(stored.Attempt), LossDate: stored.LossDate, ClaimedCents: stored.ClaimedCents,
		DeclaredFacts: claim.DeclaredFacts(stored.DeclaredFacts),
		Coverage: claim.Coverage{
			Type: stored.CoverageType, LimitCents: stored.LimitCents, DeductibleCents: stored.DeductibleCents,
			EffectiveFrom: stored.EffectiveFrom, EffectiveTo: stored.EffectiveTo,
		},
	}}
	copy(facts.NarrativeDigest[:], stored.NarrativeDigest)
	return facts
}

func encodeHistoryContext(history claim.HistoryContext) []byte {
	if history == (claim.HistoryContext{}) {
		return nil
	}
	encoded, err := json.Marshal(history)
	if err != nil {
		panic(err) // The context consists of integers and of strings that were parsed from JSON.
	}
	return encoded
}

func decodeHistoryContext(stored *wire.Tally) (claim.HistoryContext, error) {
	if len(stored.HistoryContext) == 0 {
		return claim.HistoryContext{}, nil
	}
	var history claim.HistoryContext
	if err := json.Unmarshal(stored.HistoryContext, &history); err != nil {
		return history, fmt.Errorf("history context of tally %d: %w", stored.AdmissionIndex, err)
	}
	return history, nil
}
