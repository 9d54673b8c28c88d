package ledger

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/ledger/admin"
	"github.com/lorvane/quorate/internal/core/ledger/admission"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/ledger/query"
	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/internal/core/ledger/settlement"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// These types of the subpackages appear in the methods of a Ledger, so that its host imports only this package.
type (
	// Attempt is an admitted attempt with the policy that it pins.
	Attempt = tally.Attempt
	// ClientReceipt is the receipt of one batch.
	ClientReceipt = admission.ClientReceipt
	// ClientSet holds the clients that may submit and read claims.
	ClientSet = replicated.ClientSet
	// ClosedTally is what a learner compares its own answer with.
	ClosedTally = settlement.ClosedTally
	// View answers queries as of one commit.
	View = query.View
)

// ErrUnsupportedRules means that the log has activated a rules version that this release lacks.
var ErrUnsupportedRules = replicated.ErrUnsupportedRules

// GetView returns the view of the last commit. During a state transfer only its log may be read.
func (l *Ledger) GetView() *View { return l.publisher.GetView() }

// GetRules returns the rules that the next admission pins.
func (l *Ledger) GetRules() *rules.Definition { return l.state.GetRules() }

// GetTime returns the time that the next record gets. It is zero until a quorum has reported its clocks.
func (l *Ledger) GetTime() time.Time { return l.state.GetTime() }

// GetRetentionHorizon is replicated.State.GetRetentionHorizon.
func (l *Ledger) GetRetentionHorizon() time.Time { return l.state.GetRetentionHorizon() }

// GetClients returns the current clients.
func (l *Ledger) GetClients() ClientSet { return l.state.GetClients() }

// GetGeneration returns the argument of the last EnterGeneration that led to this state, or 0.
func (l *Ledger) GetGeneration() uint32 { return l.state.GetGeneration() }

// IsExcluded reports whether the payloads of replica are ignored.
func (l *Ledger) IsExcluded(replica int) bool { return l.state.IsExcluded(replica) }

// ReadKeyChange returns the body of the record that began epoch, which must be from 1 to the ledger's.
func (l *Ledger) ReadKeyChange(epoch uint32) (*record.Epoch, error) {
	return admin.ReadKeyChange(l.state, l.log, epoch)
}

// GetCommitIndex returns the number of commits executed, over all epochs.
func (l *Ledger) GetCommitIndex() uint64 { return l.state.CommitIndex }

// GetAdmissionCount returns the number of attempts ever admitted.
func (l *Ledger) GetAdmissionCount() uint64 { return l.state.AdmissionCount }

// GetMembership returns the committee in the current epoch.
func (l *Ledger) GetMembership() *cluster.Membership { return l.state.Membership }

// GetPolicy returns the policy that the next admission pins.
func (l *Ledger) GetPolicy() *checker.Policy { return l.policies.Current }

// ListEpochRecords returns the record index of each epoch record, from epoch 1.
func (l *Ledger) ListEpochRecords() []uint64 { return slices.Clone(l.state.EpochRecords) }

// GetAuditLog returns the audit log, for the node to serve, back-fill and prune.
func (l *Ledger) GetAuditLog() *auditlog.Log { return l.auditLog }

// EncodeLateVoteContext returns the context of a vote with decision.LateOrdinal on the decision at recordIndex.
func EncodeLateVoteContext(recordIndex uint64, facts *claim.Facts) []byte {
	return wire.Encode(&wire.LateVoteContext{DecisionIndex: recordIndex, Facts: tally.EncodeFacts(facts), HistoryContext: tally.EncodeHistoryContext(facts.History)})
}

// IsAccepted is admission.IsAccepted.
func IsAccepted(receipt *wire.Receipt) bool { return admission.IsAccepted(receipt) }
