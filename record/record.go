// Package record defines the JSON of everything in a committee's log, and of admin commands and
// status reports. It holds no logic beyond encoding; package verify checks these values.
package record

import (
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/calibration"
)

// The values of a record's "kind" member.
const (
	KindDecision      = claim.DecisionKind
	KindRecalibration = "recalibration"
	KindStanding      = "standing"
	KindExclusion     = "exclusion"
	KindAdmin         = "admin"
	KindEpoch         = "epoch"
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
}

// Recalibration records that the baseline of a family restarted.
type Recalibration = calibration.Recalibration

// StandingChange records that a replica became active or abstaining.
type StandingChange = calibration.StandingChange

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
}

// Epoch records the key change that starts an epoch. The previous epoch's keys certify it.
type Epoch struct {
	Epoch       uint32 `json:"epoch"`
	Replica     int    `json:"replica"`
	VerifierKey string `json:"verifier_key"`
	Address     string `json:"address,omitzero"`
}

// The values of AdminCommand.Action.
const (
	ActionReplaceReplica   = "replace_replica"
	ActionReinstateReplica = "reinstate_replica"
	ActionSetPolicy        = "set_policy"
	ActionAddClientKey     = "add_client_key"
	ActionRevokeClientKey  = "revoke_client_key"
)

// AdminCommand is what the holder of the admin key signs. Action selects the other fields.
type AdminCommand struct {
	Sequence    uint64         `json:"sequence"`
	Action      string         `json:"action"`
	Replica     int            `json:"replica,omitzero"`
	VerifierKey string         `json:"verifier_key,omitzero"`
	Address     string         `json:"address,omitzero"`
	Name        string         `json:"name,omitzero"`
	PublicKey   []byte         `json:"public_key,omitzero"`
	Policy      jsontext.Value `json:"policy,omitzero"`
}

type tagged[Body any] struct {
	Kind string `json:"kind"`
	Body *Body  `json:",embed"`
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
		value = tagged[Recalibration]{KindRecalibration, e.Recalibration}
	case e.Standing != nil:
		value = tagged[StandingChange]{KindStanding, e.Standing}
	case e.Exclusion != nil:
		value = tagged[Exclusion]{KindExclusion, e.Exclusion}
	case e.Admin != nil:
		value = tagged[Admin]{KindAdmin, e.Admin}
	case e.Epoch != nil:
		value = tagged[Epoch]{KindEpoch, e.Epoch}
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
		e.Recalibration, err = decodeBody[Recalibration](data)
	case KindStanding:
		e.Standing, err = decodeBody[StandingChange](data)
	case KindExclusion:
		e.Exclusion, err = decodeBody[Exclusion](data)
	case KindAdmin:
		e.Admin, err = decodeBody[Admin](data)
	case KindEpoch:
		e.Epoch, err = decodeBody[Epoch](data)
	default:
		err = fmt.Errorf("kind %.64q is unknown", header.Kind)
	}
	return err
}

func decodeBody[Body any](data []byte) (*Body, error) {
	value := tagged[Body]{Body: new(Body)}
	return value.Body, json.Unmarshal(data, &value, json.RejectUnknownMembers(true))
}
