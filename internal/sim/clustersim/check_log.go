package clustersim

import (
	"bytes"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/record"
)

// canonicalLog is the history that every replica must have: whatever any replica executed first.
type canonicalLog struct {
	records [][]byte
	entries []record.Entry
	tree    *merklelog.Log
	// roots is indexed by log size.
	roots    [][32]byte
	lastRoot [32]byte
	// commits and snapshots are indexed by commit index.
	commits   map[uint64]commitState
	snapshots map[uint64]ledger.SnapshotInfo
	// memberships is indexed by epoch.
	memberships   []*cluster.Membership
	certifiedSize uint64
	// certifiedEpoch is that of the last epoch record below certifiedSize.
	certifiedEpoch uint32
	committedIDs   map[string]bool
	// histories is indexed by original claim ID.
	histories map[string]*history
	// openCommits is in log order.
	openCommits []*attemptTally
	// tallies is indexed by the decision's record index.
	tallies map[uint64]*attemptTally
	// votes is indexed by subject, and holds those of indexedCommits.
	votes          map[string][]orderedVote
	indexedCommits map[uint64]bool
	// commitStarts holds the log size before each of indexedCommits.
	commitStarts map[uint64]bool
	waivers      waiverState
	rulesVersion uint32
}

type commitState struct {
	logSize, admissionCount uint64
	epoch                   uint32
	openCount               int
}

// observation is what was last checked of a process.
type observation struct {
	commitIndex, logSize, certifiedIndex uint64
	epoch                                uint32
	isReady                              bool
}

// treeRows is the merklelog.NodeStore of the canonical log.
type treeRows map[string][]byte

func (r treeRows) Get(key []byte) ([]byte, error) { return r[string(key)], nil }

func (r treeRows) Put(key, value []byte) { r[string(key)] = value }

func newCanonicalLog(config *cluster.Config) canonicalLog {
	tree := requireValue(merklelog.Open(0, treeRows{}))
	return canonicalLog{
		tree: tree, roots: [][32]byte{tree.GetRoot()},
		commits: map[uint64]commitState{}, snapshots: map[uint64]ledger.SnapshotInfo{},
		memberships:  []*cluster.Membership{requireValue(config.NewMembership(0))},
		committedIDs: map[string]bool{}, histories: map[string]*history{}, rulesVersion: config.RulesVersion,
		tallies: map[uint64]*attemptTally{}, votes: map[string][]orderedVote{}, indexedCommits: map[uint64]bool{}, commitStarts: map[uint64]bool{},
	}
}

// observeProcess checks the state of p when an output leaves it. Before that, its state may rest
// on an own block that a crash erases.
func (s *simulation) observeProcess(p *process) {
	if s.observeFork != nil {
		p.machine.executedCommits = nil
		s.observeFork(p)
		return
	}
	s.indexVotes(p.machine)
	m, state, previous := p.machine, p.GetLedger(), p.observed
	p.observed = observation{
		commitIndex: state.GetCommitIndex(), logSize: state.GetLogSize(), certifiedIndex: p.GetCertified().CommitIndex,
		epoch: p.GetMembership().Epoch, isReady: p.IsReady(),
	}
	if p.observed.logSize != previous.logSize {
		s.checkRecords(p, previous.logSize)
	}
	if p.observed.commitIndex != previous.commitIndex && !state.IsImporting() {
		s.checkCommit(p)
	}
	if p.observed.certifiedIndex != previous.certifiedIndex {
		s.checkCertified(p)
	}
	if p.observed.epoch != previous.epoch {
		s.traceEvent("%v knows epoch %d", m, p.observed.epoch)
		s.scheduleConnectionUpdate(s.parameters.minRoundInterval)
	}
	if p.observed.isReady != previous.isReady {
		s.traceEvent("%v ready: %v, at commit %d, round %d", m, p.IsReady(), p.observed.commitIndex, p.GetRound())
	}
	// A learner has signed nothing, unless its promotion has begun.
	isRecoveredLearner := isFollowing(m) && s.admin.change == nil && s.getMembership().GetLearners().Contains(m.index)
	if m.isUnrecovered && (isRecoveredLearner || p.IsReady() && p.hasNewHighestRound && state.GetAuditLog().GetNextRequest() == nil) {
		s.traceEvent("%v has recovered", m)
		m.isUnrecovered = false
	}
}

func (s *simulation) checkRecords(p *process, firstIndex uint64) {
	state := p.GetLedger()
	size := state.GetLogSize()
	for index := firstIndex; index < size; {
		for _, encoded := range requireValue(state.ReadRange(index, size-index, size)).Records {
			if index == uint64(len(s.log.records)) {
				s.appendRecord(encoded)
			} else if !bytes.Equal(encoded, s.log.records[index]) {
				s.failCheck(CheckAgreement, "record %d of %v is %s; expected %s", index, p.machine, encoded, s.log.records[index])
			}
			index++
		}
	}
	if state.GetLogRoot() != s.log.roots[size] {
		s.failCheck(CheckAgreement, "%v has another root for %d records", p.machine, size)
	}
}

func (s *simulation) appendRecord(encoded []byte) {
	l := &s.log
	s.applyEndedEpoch()
	entry := requireValue(record.Decode(encoded))
	l.tree.Append(encoded)
	l.lastRoot = l.tree.GetRoot()
	l.records, l.entries, l.roots = append(l.records, encoded), append(l.entries, entry), append(l.roots, l.lastRoot)
	switch {
	case entry.Decision != nil:
		s.checkDecision(entry.Decision, entry.GetTime())
	case entry.LateBallots != nil:
		s.checkLateBallots(entry.LateBallots)
	case entry.Finalization != nil:
		s.checkFinalization(entry.Finalization, entry.GetTime())
	case entry.Admin != nil && entry.Admin.Applied:
		l.waivers.applyCommand(entry.Admin.Command)
		l.rulesVersion = max(l.rulesVersion, entry.Admin.Command.RulesVersion)
	case entry.LateDissent != nil:
		s.checkLateDissent(entry.LateDissent)
	case entry.Standing != nil && entry.Standing.Standing == record.Abstaining:
		if !s.isByzantine(entry.Standing.Replica) {
			s.countCoverage(CoverageAbstainingHonest, 1)
		} else {
			s.countCoverage(CoverageAbstainingByzantine, 1)
		}
	case entry.Exclusion != nil:
		s.checkExclusion(entry.Exclusion)
	case entry.Epoch != nil:
		s.traceEvent("epoch %d is in the log", entry.Epoch.Epoch)
		l.memberships = append(l.memberships, requireValue(entry.Epoch.ApplyTo(s.getMembership())))
	}
}

func (s *simulation) checkCommit(p *process) {
	state := p.GetLedger()
	actual := commitState{state.GetLogSize(), state.GetAdmissionCount(), state.GetMembership().Epoch, state.GetOpenCount()}
	if expected, found := s.log.commits[state.GetCommitIndex()]; found && actual != expected {
		s.failCheck(CheckAgreement, "%v has %+v after commit %d; expected %+v", p.machine, actual, state.GetCommitIndex(), expected)
	}
	s.log.commits[state.GetCommitIndex()] = actual

	snapshot := state.GetSnapshotInfo()
	if expected, found := s.log.snapshots[snapshot.CommitIndex]; found && snapshot != expected {
		s.failCheck(CheckAgreement, "%v has another snapshot of commit %d", p.machine, snapshot.CommitIndex)
	}
	s.log.snapshots[snapshot.CommitIndex] = snapshot
}

// checkCertified treats a checkpoint as known to clients as soon as any replica holds it.
func (s *simulation) checkCertified(p *process) {
	l, certified := &s.log, p.GetCertified()
	if certified.Size >= uint64(len(l.roots)) || certified.Root != l.roots[certified.Size] {
		s.failCheck(CheckCertificate, "%v holds a certificate for another log of %d records", p.machine, certified.Size)
	}
	if certified.Size <= l.certifiedSize {
		return
	}
	if verified, err := checkpoint.Verify(certified.Note, l.memberships[certified.Epoch]); err != nil || verified != certified.Checkpoint {
		s.failCheck(CheckCertificate, "the note of %v does not certify commit %d: %v", p.machine, certified.CommitIndex, err)
	}
	s.checkSigners(certified.Note, certified.Epoch)
	for _, entry := range l.entries[l.certifiedSize:certified.Size] {
		switch {
		case entry.Decision != nil:
			decided := s.client.submissions[entry.Decision.ClaimDigest]
			decided.isCertified = true
			decided.history.certifiedCount++
		case entry.LateDissent != nil, entry.Finalization != nil:
			claimID, _, _ := entry.GetHistoryPosition()
			l.histories[claim.GetOriginalID(claimID)].certifiedCount++
		case entry.Admin != nil:
			s.handleCertifiedAdminRecord(entry.Admin)
		case entry.Epoch != nil:
			s.handleCertifiedEpoch(p, entry.Epoch)
		}
	}
	l.certifiedSize = certified.Size
}
