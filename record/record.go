// Package record defines the JSON of everything in a committee's log, and of admin commands and
// status reports. It also defines what the records of a history mean for its payment and for the
// queue. Package verify checks these values.
package record

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
)

// The values of a record's "kind" member.
const (
	KindDecision      = claim.DecisionKind
	KindRecalibration = "recalibration"
	KindStanding      = "standing"
	KindExclusion     = "exclusion"
	KindAdmin         = "admin"
	KindEpoch         = "epoch"
	KindResolution    = "resolution"
	KindRules         = "rules"
	KindRevocation    = "revocation"
	KindLateDissent   = "late_dissent"
	KindLateBallots   = "late_ballots"
	KindFinalization  = "finalization"
	KindReview        = "review"
	KindUsage         = "usage"
)

// Entry is one record of the log. Exactly the field that Kind names is set. Its JSON is that
// field's object with a "kind" member.
type Entry struct {
	Kind          string
	Decision      *claim.Decision
	Recalibration *Recalibration
	Standing      *StandingChange
	Exclusion     *Exclusion
	Admin         *Admin
	Epoch         *Epoch
	Resolution    *Resolution
	Rules         *RulesActivation
	Revocation    *Revocation
	LateDissent   *LateDissent
	LateBallots   *LateBallots
	Finalization  *Finalization
	Review        *Review
	Usage         *Usage
	// Time is the "time" member of every kind but a decision, which has its own. Use GetTime.
	Time time.Time
}

// GetTime returns the certified time of the record, which never decreases along a log. It is zero
// for a record of rules version 1.
func (e Entry) GetTime() time.Time {
	if e.Decision != nil {
		return e.Decision.Time
	}
	return e.Time
}

// RulesActivation records that a version of the replicated rules applies from here on.
type RulesActivation struct {
	Version uint32 `json:"version"`
}

// Recalibration records that the baseline of a family restarted. Rates are fractions.
type Recalibration struct {
	Family           string  `json:"family"`
	Baseline         float64 `json:"baseline"`
	PreviousBaseline float64 `json:"previous_baseline"`
	PromptVersion    string  `json:"prompt_version"`
	Cause            string  `json:"cause"`
}

// StandingChange records that a replica became active or abstaining.
type StandingChange struct {
	Replica  int      `json:"replica"`
	Standing Standing `json:"standing"`
	Reason   string   `json:"reason"`
}

// Exclusion records that a replica's payloads are ignored from here on, and why.
type Exclusion struct {
	Replica  int      `json:"replica"`
	Evidence Evidence `json:"evidence"`
}

// Admin records an authentic admin command and its result.
type Admin struct {
	Command AdminCommand `json:"command"`
	Applied bool         `json:"applied"`
	Error   string       `json:"error,omitzero"`
	// Signers holds the admin keys that signed the command. Records of rules version 1 lack it.
	Signers [][]byte `json:"signers,omitempty"`
}

// Epoch records the change of keys or members that starts an epoch. The previous epoch's keys certify it.
type Epoch struct {
	Epoch       uint32 `json:"epoch"`
	Replica     int    `json:"replica"`
	VerifierKey string `json:"verifier_key,omitzero"`
	Address     string `json:"address,omitzero"`
	// Replicas is the whole membership, if the epoch changes it. A replica without an address keeps that of cluster.json.
	// VerifierKey is then absent, so that a verifier which does not know this member fails.
	Replicas []cluster.Replica `json:"replicas,omitempty"`
	// Admins is set if the epoch changes the admin keys instead. Replica and VerifierKey then repeat
	// the key of replica 0, so that a verifier of certificates treats every epoch record alike.
	Admins *cluster.Admins `json:"admins,omitzero"`
	// From rules version 4, LogRoot is the root of the log that ends with the admin record of the change, and
	// PreviousDigest is the ComputeDigest of the previous epoch record, if any. They bind an epoch to its side of a fork.
	LogRoot        claim.Digest `json:"log_root,omitzero"`
	PreviousDigest claim.Digest `json:"previous_digest,omitzero"`
}

// ApplyTo returns the membership that follows previous.
func (e *Epoch) ApplyTo(previous *cluster.Membership) (*cluster.Membership, error) {
	switch {
	case e.Admins != nil:
		return previous.WithAdmins(*e.Admins)
	case e.Replicas != nil:
		return previous.WithReplicas(e.Replicas)
	}
	return previous.WithReplacement(e.Replica, e.VerifierKey, e.Address)
}

// ComputeDigest returns the SHA-256 digest of the record without its time, which changes when an accepted loss repeats it.
func (e *Epoch) ComputeDigest() claim.Digest {
	return sha256.Sum256(Encode(Entry{Kind: KindEpoch, Epoch: e}))
}

// The values of AdminCommand.Action.
const (
	ActionReplaceReplica   = "replace_replica"
	ActionReinstateReplica = "reinstate_replica"
	ActionSetPolicy        = "set_policy"
	ActionAddClientKey     = "add_client_key"
	ActionRevokeClientKey  = "revoke_client_key"
	// ActionActivateRules activates RulesVersion although some replicas do not support it.
	ActionActivateRules = "activate_rules"
	// ActionSetRetention drops the narratives, votes and rationales of the claims submitted before Horizon.
	ActionSetRetention = "set_retention"
	// ActionChangeMembership starts an epoch in which all of Changes have taken effect.
	ActionChangeMembership = "change_membership"
	// ActionSetArchive replaces the buckets of the archive with Archives.
	ActionSetArchive = "set_archive"
	// ActionSetAdmins starts an epoch whose admin keys are Admins.
	ActionSetAdmins = "set_admins"
	// ActionAddWaiver waives the missing ballots of Replica, and ActionAddDissentWaiver also its contests. Each
	// replaces an earlier waiver of that replica.
	ActionAddWaiver        = "add_waiver"
	ActionAddDissentWaiver = "add_dissent_waiver"
	ActionRemoveWaiver     = "remove_waiver"
	// ActionEraseHistory erases the narratives, facts, rationales and notes of the history of ClaimID, an original
	// claim ID. ActionAddLegalHold protects that history from erasure and retention.
	ActionEraseHistory    = "erase_history"
	ActionAddLegalHold    = "add_legal_hold"
	ActionRemoveLegalHold = "remove_legal_hold"
)

// AdminCommand is what the holders of the admin keys sign. Action selects the other fields.
type AdminCommand struct {
	Sequence     uint64           `json:"sequence"`
	Action       string           `json:"action"`
	Replica      int              `json:"replica,omitzero"`
	VerifierKey  string           `json:"verifier_key,omitzero"`
	Address      string           `json:"address,omitzero"`
	Name         string           `json:"name,omitzero"`
	PublicKey    []byte           `json:"public_key,omitzero"`
	Policy       jsontext.Value   `json:"policy,omitzero"`
	RulesVersion uint32           `json:"rules_version,omitzero"`
	Horizon      time.Time        `json:"horizon,omitzero"`
	ClaimID      string           `json:"claim_id,omitzero"`
	Admins       *cluster.Admins  `json:"admins,omitzero"`
	Changes      []cluster.Change `json:"changes,omitempty"`
	Archives     []string         `json:"archives,omitempty"`
}

type tagged[Body any] struct {
	Kind string    `json:"kind"`
	Body *Body     `json:",embed"`
	Time time.Time `json:"time,omitzero"`
}

// Encode returns the bytes of entry in the log. They are the same on every node. Invalid UTF-8,
// which a Byzantine replica can put in a prompt version, becomes U+FFFD.
func Encode(entry Entry) []byte {
	encoded, err := entry.MarshalJSON()
	if err != nil {
		panic(err) // The ledger builds entries from validated values only.
	}
	return encoded
}

// Decode is the inverse of Encode. It rejects unknown kinds and members.
func Decode(data []byte) (Entry, error) {
	var entry Entry
	if err := entry.UnmarshalJSON(data); err != nil {
		return Entry{}, fmt.Errorf("decode record: %w", err)
	}
	return entry, nil
}

// MarshalJSON implements json.Marshaler.
func (e Entry) MarshalJSON() ([]byte, error) {
	var value any
	switch {
	case e.Decision != nil:
		decision := *e.Decision
		decision.Kind = KindDecision
		value = &decision
	case e.Recalibration != nil:
		value = tagged[Recalibration]{KindRecalibration, e.Recalibration, e.Time}
	case e.Standing != nil:
		value = tagged[StandingChange]{KindStanding, e.Standing, e.Time}
	case e.Exclusion != nil:
		value = tagged[Exclusion]{KindExclusion, e.Exclusion, e.Time}
	case e.Admin != nil:
		value = tagged[Admin]{KindAdmin, e.Admin, e.Time}
	case e.Epoch != nil:
		value = tagged[Epoch]{KindEpoch, e.Epoch, e.Time}
	case e.Resolution != nil:
		value = tagged[Resolution]{KindResolution, e.Resolution, e.Time}
	case e.Rules != nil:
		value = tagged[RulesActivation]{KindRules, e.Rules, e.Time}
	case e.Revocation != nil:
		value = tagged[Revocation]{KindRevocation, e.Revocation, e.Time}
	case e.LateDissent != nil:
		value = tagged[LateDissent]{KindLateDissent, e.LateDissent, e.Time}
	case e.LateBallots != nil:
		value = tagged[LateBallots]{KindLateBallots, e.LateBallots, e.Time}
	case e.Finalization != nil:
		value = tagged[Finalization]{KindFinalization, e.Finalization, e.Time}
	case e.Review != nil:
		value = tagged[Review]{KindReview, e.Review, e.Time}
	case e.Usage != nil:
		value = tagged[Usage]{KindUsage, e.Usage, e.Time}
	default:
		return nil, fmt.Errorf("record of kind %q has no body", e.Kind)
	}
	return json.Marshal(value, json.Deterministic(true), jsontext.AllowInvalidUTF8(true))
}

// UnmarshalJSON implements json.Unmarshaler.
func (e *Entry) UnmarshalJSON(data []byte) (err error) {
	// Nearly every record is a decision, so that kind is decoded in one pass.
	var decision claim.Decision
	decisionErr := json.Unmarshal(data, &decision, json.RejectUnknownMembers(true))
	if decisionErr == nil && decision.Kind == KindDecision {
		*e = Entry{Kind: KindDecision, Decision: &decision}
		return nil
	}
	var header struct {
		Kind string `json:"kind"`
	}
	if err := json.Unmarshal(data, &header); err != nil {
		return err
	}
	*e = Entry{Kind: header.Kind}
	switch header.Kind {
	case KindDecision:
		err = decisionErr
	case KindRecalibration:
		e.Recalibration, e.Time, err = decodeBody[Recalibration](data)
	case KindStanding:
		e.Standing, e.Time, err = decodeBody[StandingChange](data)
	case KindExclusion:
		e.Exclusion, e.Time, err = decodeBody[Exclusion](data)
	case KindAdmin:
		e.Admin, e.Time, err = decodeBody[Admin](data)
	case KindEpoch:
		e.Epoch, e.Time, err = decodeBody[Epoch](data)
	case KindResolution:
		e.Resolution, e.Time, err = decodeBody[Resolution](data)
	case KindRules:
		e.Rules, e.Time, err = decodeBody[RulesActivation](data)
	case KindRevocation:
		e.Revocation, e.Time, err = decodeBody[Revocation](data)
	case KindLateDissent:
		e.LateDissent, e.Time, err = decodeBody[LateDissent](data)
	case KindLateBallots:
		e.LateBallots, e.Time, err = decodeBody[LateBallots](data)
	case KindFinalization:
		e.Finalization, e.Time, err = decodeBody[Finalization](data)
	case KindReview:
		e.Review, e.Time, err = decodeBody[Review](data)
	case KindUsage:
		e.Usage, e.Time, err = decodeBody[Usage](data)
	default:
		err = fmt.Errorf("kind %.64q is unknown", header.Kind)
	}
	return err
}

func decodeBody[Body any](data []byte) (*Body, time.Time, error) {
	value := tagged[Body]{Body: new(Body)}
	err := json.Unmarshal(data, &value, json.RejectUnknownMembers(true))
	return value.Body, value.Time, err
}
