package admin

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/ledger/admission"
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/core/ledger/histories"
	"github.com/lorvane/quorate/internal/core/ledger/legacy"
	"github.com/lorvane/quorate/internal/core/ledger/policystore"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/core/ledger/recordwriter"
	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// Limiter computes the admission limits that the replicas report.
type Limiter interface{ ComputeLimits() admission.Limits }

// Executor executes the admin commands and the token revocations of one commit.
type Executor struct {
	state     *replicated.State
	tallies   *tally.Set
	queue     *admission.Queue
	policies  *policystore.Store
	histories *histories.Reader
	records   *recordwriter.Writer
	log       *recordlog.Log
	index     *claimindex.Index
	admitter  Limiter
	legacy    *legacy.Executor

	// nextMembership and replacedReplica are set by the command that ends the epoch.
	nextMembership  *cluster.Membership
	replacedReplica int
	// EpochEnded is set once the state is that of the next epoch.
	EpochEnded bool
	// HasErased asks for a snapshot, after which no replay writes the erased text again.
	HasErased bool
}

// NewExecutor returns an Executor that works on the given parts of a ledger.
func NewExecutor(
	state *replicated.State, tallies *tally.Set, queue *admission.Queue, policies *policystore.Store,
	histories *histories.Reader, records *recordwriter.Writer, log *recordlog.Log, index *claimindex.Index,
	admitter Limiter, legacy *legacy.Executor,
) *Executor {
	return &Executor{
		state: state, tallies: tallies, queue: queue, policies: policies, histories: histories, records: records, log: log,
		index: index, admitter: admitter, legacy: legacy,
	}
}

// ExecuteCommand records and applies the next command in sequence, and ignores any other.
//
// After the command that ends an epoch, the rest of the commit's commands are ignored too: one
// checkpoint, signed by the old keys, could not certify two epoch records in turn.
func (e *Executor) ExecuteCommand(signed *wire.SignedAdminCommand) error {
	var command record.AdminCommand
	if e.nextMembership != nil || e.state.DecodeDocument(signed.GetCommand(), &command) != nil ||
		command.Sequence != e.state.AdminSequence+1 || e.legacy.HasVersion5CommandMember(signed.Command) {
		return nil //nolint:nilerr // An invalid command is ignored; only a storage failure is an error.
	}
	signers, isAuthentic := e.verifyAdminSignatures(signed)
	if !isAuthentic {
		return nil
	}
	result := &record.Admin{Command: command, Applied: true, Signers: signers}
	// A policy at the nesting limit of JSON decodes in a command and exceeds the limit in a record.
	if _, err := (record.Entry{Kind: record.KindAdmin, Admin: result}).MarshalJSON(); err != nil {
		return nil //nolint:nilerr // As above.
	}
	e.state.AdminSequence++
	rejection, err := e.checkKeyRoles(&command)
	if err != nil {
		return err
	}
	if rejection == nil && command.IsHistoryCommand() && e.state.GetRules().Histories.HasErasure {
		if rejection, err = e.applyHistoryCommand(&command); err != nil {
			return err
		}
	} else if rejection == nil {
		rejection = e.applyAdminCommand(&command)
	}
	if rejection != nil {
		result.Applied, result.Error = false, rejection.Error()
	}
	recordIndex := e.records.AppendRecord(record.Entry{Kind: record.KindAdmin, Admin: result})
	if result.Applied && command.IsHistoryCommand() {
		return e.index.IndexHistoryCommand(&command, recordIndex)
	}
	if result.Applied && command.Action == record.ActionActivateRules {
		e.ActivateRules(command.RulesVersion)
	}
	next := e.nextMembership
	if next == nil {
		return nil
	}
	epoch := &record.Epoch{
		Epoch: next.Epoch, Replica: command.Replica, VerifierKey: next.Replicas[command.Replica].VerifierKey, Address: command.Address, Admins: command.Admins,
	}
	if e.IsMembershipChanging() {
		epoch = &record.Epoch{Epoch: next.Epoch, Replicas: e.listNextReplicas()}
	}
	if err := e.linkEpoch(epoch); err != nil {
		return err
	}
	e.appendEpochRecord(epoch)
	return nil
}

// verifyAdminSignatures reports whether enough admin keys have signed, and returns those keys.
func (e *Executor) verifyAdminSignatures(signed *wire.SignedAdminCommand) (signers [][]byte, isAuthentic bool) {
	if len(signed.Approvals) > cluster.MaxAdminKeyCount {
		return nil, false
	}
	var signatures []cluster.AdminSignature
	if len(signed.Signature) > 0 {
		signatures = append(signatures, cluster.AdminSignature{PublicKey: e.state.Config.AdminKey, Signature: signed.Signature})
	}
	for _, approval := range signed.Approvals {
		signatures = append(signatures, cluster.AdminSignature{PublicKey: approval.PublicKey, Signature: approval.Signature})
	}
	e.state.ReplayMicroseconds += e.state.GetRules().Ledger.SignatureMicroseconds * uint64(len(signatures))
	message := signing.BuildMessage(signing.DomainAdmin, e.state.Membership.Origin, sha256.Sum256(signed.Command))
	if e.state.GetAdmins().VerifySignatures(message, signatures) != nil {
		return nil, false
	}
	for _, signature := range signatures {
		signers = append(signers, signature.PublicKey)
	}
	return signers, true
}

// applyAdminCommand changes nothing if it returns an error. The error's text enters the log, so it
// wraps no other error: the JSON library words its errors differently in each process.
func (e *Executor) applyAdminCommand(command *record.AdminCommand) error {
	if (command.Admins != nil) != (command.Action == record.ActionSetAdmins) {
		return errors.New("admins is required for set_admins, and not allowed for any other action")
	}
	if len(command.Changes) > 0 && command.Action != record.ActionChangeMembership {
		return errors.New("changes is allowed only for change_membership")
	}
	switch command.Action {
	case record.ActionChangeMembership:
		if e.state.GetRules().Ledger.HasMembershipChanges {
			return e.changeMembership(command)
		}
	case record.ActionSetAdmins:
		return e.setAdmins(command)
	case record.ActionReplaceReplica, record.ActionReinstateReplica:
		if err := e.state.Membership.CheckMember(command.Replica); err != nil {
			return err
		}
		if command.Action == record.ActionReinstateReplica {
			return e.reinstateReplica(command.Replica)
		}
		next, err := e.state.Membership.WithReplacement(command.Replica, command.VerifierKey, command.Address)
		if err != nil {
			return errors.New("verifier_key is malformed or is already the key of a replica")
		}
		e.nextMembership = next
		return nil
	case record.ActionSetArchive:
		if e.state.GetRules().Ledger.HasArchiveSettings {
			return e.setArchiveURLs(command.Archives)
		}
	case record.ActionSetPolicy:
		return e.setPolicy(command.Policy)
	case record.ActionAddClientKey:
		return e.AddClientKey(command.Name, command.PublicKey)
	case record.ActionRevokeClientKey:
		return e.RevokeClientKey(command.Name, command.PublicKey)
	case record.ActionActivateRules:
		return e.checkRulesOverride(command.RulesVersion)
	case record.ActionSetRetention:
		return e.setRetentionHorizon(command.Horizon)
	case record.ActionAddWaiver, record.ActionAddDissentWaiver, record.ActionRemoveWaiver:
		if e.state.GetRules().Histories.HasFinalization {
			return e.applyWaiverCommand(command)
		}
	}
	return errors.New("action is unknown")
}

// setAdmins ends the epoch, because nodes and clients keep epoch records outside the log. A node that
// has lost its data therefore still refuses the retired keys.
func (e *Executor) setAdmins(command *record.AdminCommand) (err error) {
	if command.Replica != 0 || command.Address != "" {
		return errors.New("replica and address are not allowed for set_admins")
	}
	if e.nextMembership, err = e.state.Membership.WithAdmins(*command.Admins); err != nil {
		return errors.New("admins must have distinct Ed25519 keys, and a threshold that they can reach")
	}
	e.state.AdminKeys, e.state.AdminThreshold = nil, uint32(command.Admins.Threshold)
	for _, key := range command.Admins.Keys {
		e.state.AdminKeys = append(e.state.AdminKeys, key)
	}
	return nil
}

func (e *Executor) reinstateReplica(index int) error {
	replica := e.state.Replicas[index]
	if !replica.Excluded {
		return fmt.Errorf("replica %d is not excluded", index)
	}
	replica.Excluded = false
	e.reviewAfterWaiverEnds()
	replica.FirstAccountableRound = e.state.HighestRound + 1
	// The replica did not ask its model about the attempts admitted while it was excluded.
	e.state.DiscardVotes(index)
	e.state.ObserveVote(index)
	e.state.Calibration.ResetReplica(index)
	return nil
}
