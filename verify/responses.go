package verify

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
)

// This file checks the gateway's responses, which wrap results and events.

type latestResponse struct {
	Result
	OwedCents int64  `json:"owed_cents"`
	Sequence  uint64 `json:"sequence"`
}

type paymentItem struct {
	ClaimID           string `json:"claim_id"`
	Sequence          uint64 `json:"sequence"`
	OwedCents         int64  `json:"owed_cents"`
	PreviousOwedCents int64  `json:"previous_owed_cents"`
	Event
}

type queueItem struct {
	ClaimID           string `json:"claim_id"`
	Sequence          uint64 `json:"sequence"`
	Cause             string `json:"cause"`
	SuggestedCents    *int64 `json:"suggested_cents,omitzero"`
	PredatesMigration bool   `json:"predates_migration,omitzero"`
	queueAdvice
	Event
}

type waitingItem struct {
	ClaimID         string `json:"claim_id"`
	Sequence        uint64 `json:"sequence"`
	Cents           int64  `json:"cents"`
	MissingReplicas []int  `json:"missing_replicas"`
	Event
}

// queueAdvice holds the members of a queue item that no record proves.
type queueAdvice struct {
	LeasedBy    string `json:"leased_by,omitzero"`
	LeaseExpiry string `json:"lease_expiry,omitzero"`
	Pending     bool   `json:"pending,omitzero"`
	Cursor      string `json:"cursor,omitzero"`
}

func (v documentVerifier) verifyLatestResponse(latest *latestResponse) (string, error) {
	description, err := v.verifyResultRecords(&latest.Result)
	if err != nil {
		return "", err
	}
	if checkResolutionOrder(&latest.Result) != nil {
		description += ", which precedes the abort"
	}
	return description + "; owed_cents and sequence are not certified", nil
}

func (v documentVerifier) verifyPayment(payment *paymentItem) (string, error) {
	description, err := v.verifyEventDocument(&payment.Event)
	if err != nil {
		return "", err
	}
	claimID, sequence, _ := payment.Record.GetHistoryPosition()
	if cents, isSet := payment.Record.GetOwedCents(); !isSet || cents != payment.OwedCents {
		return "", fmt.Errorf("owed_cents %d does not follow from the certified record", payment.OwedCents)
	}
	if payment.ClaimID != claim.GetOriginalID(claimID) || payment.Sequence != sequence {
		return "", errors.New("claim_id or sequence does not follow from the certified record")
	}
	return description + "; previous_owed_cents is not certified", nil
}

func (v documentVerifier) verifyQueueItem(item *queueItem) (string, error) {
	description, err := v.verifyEventDocument(&item.Event)
	if err != nil {
		return "", err
	}
	_, sequence, _ := item.Record.GetHistoryPosition()
	if decided := item.Record.Decision; !item.Record.NeedsResolution() || item.Cause != item.Record.GetQueueCause() ||
		item.ClaimID != item.Record.GetNewestClaimID() || item.Sequence != sequence || !reflect.DeepEqual(item.SuggestedCents, item.Record.GetSuggestedCents()) ||
		item.PredatesMigration != (decided != nil && decided.RulesVersion == 0) {
		return "", errors.New("claim_id, sequence, cause, suggested_cents or predates_migration does not follow from the certified record")
	}
	if item.queueAdvice != (queueAdvice{}) {
		description += "; its lease, pending and cursor are not certified"
	}
	return description, nil
}

func (v documentVerifier) verifyWaitingItem(item *waitingItem) (string, error) {
	description, err := v.verifyEventDocument(&item.Event)
	if err != nil {
		return "", err
	}
	decided := item.Record.Decision
	if decided == nil || decided.Hold != claim.AwaitingBallots || !decided.IsOpen() || item.ClaimID != decided.ClaimID || item.Sequence != decided.Sequence ||
		slices.ContainsFunc(item.MissingReplicas, func(replica int) bool { return !slices.Contains(decided.Ballots.ListOwedReplicas(), replica) }) {
		return "", errors.New("claim_id, sequence or missing_replicas does not follow from a certified commit that awaits ballots")
	}
	return description + "; cents, missing_replicas and that it still waits are not certified", nil
}

func (v documentVerifier) verifyErrorResponse(members map[string]jsontext.Value) (string, error) {
	for name := range members {
		if !slices.Contains([]string{"title", "status", "code", "detail", "field", "standing"}, name) {
			return "", fmt.Errorf("malformed error response: unknown member %.64q", name)
		}
	}
	description, err := verifyAs(members["standing"], "result", v.verifyResultDocument)
	return description + "; the error that holds it is not certified", err
}

// verifyList checks the response of the history, feed, evidence, payments, queue or waiting endpoint.
func (v documentVerifier) verifyList(data []byte) (string, error) {
	var list struct {
		Results           []jsontext.Value `json:"results"`
		Events            []jsontext.Value `json:"events"`
		Evidence          []jsontext.Value `json:"evidence"`
		Resolutions       []jsontext.Value `json:"resolutions"`
		LateDissents      []jsontext.Value `json:"late_dissents"`
		Finalizations     []jsontext.Value `json:"finalizations"`
		Payments          []jsontext.Value `json:"payments"`
		TrialPayments     []jsontext.Value `json:"trial_payments"`
		Items             []jsontext.Value `json:"items"`
		Claims            []jsontext.Value `json:"claims"`
		Cursor            string           `json:"cursor"`
		QueueCause        string           `json:"queue_cause"`
		MissingCommittees []int            `json:"missing_committees"`
		Complete          bool             `json:"complete"`
		Total             *uint64          `json:"total"`
		OwedCents         *int64           `json:"owed_cents"`
		Sequence          *uint64          `json:"sequence"`
		Erasure           jsontext.Value   `json:"erasure"`
		LegalHold         jsontext.Value   `json:"legal_hold"`
	}
	if err := json.Unmarshal(data, &list, json.RejectUnknownMembers(true)); err != nil {
		return "", fmt.Errorf("malformed list: %w", err)
	}
	var lines []string
	originalIDs := map[string]bool{}
	verifyResult := func(result *Result) (string, error) {
		originalIDs[claim.GetOriginalID(result.Decision.ClaimID)] = true
		return v.verifyResultDocument(result)
	}
	verifyEventOfKind := func(kind string) func(*Event) (string, error) {
		return func(event *Event) (string, error) {
			if event.Record.Kind != kind {
				return "", fmt.Errorf("record has kind %q instead of %q", event.Record.Kind, kind)
			}
			if claimID, _, isInHistory := event.Record.GetHistoryPosition(); isInHistory {
				originalIDs[claim.GetOriginalID(claimID)] = true
			}
			return v.verifyEventDocument(event)
		}
	}
	verifyCommand := func(encoded jsontext.Value, member, action string) error {
		if encoded == nil {
			return nil
		}
		return verifyElements(&lines, []jsontext.Value{encoded}, member, "event", func(event *Event) (string, error) {
			admin := event.Record.Admin
			if admin == nil || !admin.Applied || admin.Command.Action != action {
				return "", fmt.Errorf("record is not an applied %s command", action)
			}
			originalIDs[admin.Command.ClaimID] = true
			return v.verifyEventDocument(event)
		})
	}
	err := errors.Join(
		verifyCommand(list.Erasure, "erasure", record.ActionEraseHistory),
		verifyCommand(list.LegalHold, "legal_hold", record.ActionAddLegalHold),
		verifyElements(&lines, list.Results, "results", "result", verifyResult),
		verifyElements(&lines, list.Events, "events", "event", v.verifyEventDocument),
		verifyElements(&lines, list.Evidence, "evidence", "evidence", verifyEventOfKind(record.KindExclusion)),
		verifyElements(&lines, list.Resolutions, "resolutions", "event", verifyEventOfKind(record.KindResolution)),
		verifyElements(&lines, list.LateDissents, "late_dissents", "event", verifyEventOfKind(record.KindLateDissent)),
		verifyElements(&lines, list.Finalizations, "finalizations", "event", verifyEventOfKind(record.KindFinalization)),
		verifyElements(&lines, list.Payments, "payments", "payment", v.verifyPayment),
		verifyElements(&lines, list.TrialPayments, "trial_payments", "trial payment", v.verifyTrialPayment),
		verifyElements(&lines, list.Claims, "claims", "waiting claim", v.verifyWaitingItem),
		verifyElements(&lines, list.Items, "items", "queue item", v.verifyQueueItem),
	)
	if err != nil {
		return "", err
	}
	if list.OwedCents != nil && len(originalIDs) > 1 {
		return "", fmt.Errorf("invalid history: it has records of %d histories", len(originalIDs))
	}
	summary := fmt.Sprintf("valid list of length %d; its order, completeness and cursor are not certified", len(lines))
	if list.Total != nil || list.OwedCents != nil || list.Sequence != nil {
		summary += ", and neither are its totals"
	}
	if list.MissingCommittees != nil {
		summary += fmt.Sprintf("; it lacks the committees %v", list.MissingCommittees)
	}
	if list.QueueCause != "" {
		summary += "; queue_cause is not certified"
	}
	return strings.Join(append(lines, summary), "\n"), nil
}

func verifyElements[T any](lines *[]string, elements []jsontext.Value, member, typeName string, verifyValue func(*T) (string, error)) error {
	for index, element := range elements {
		description, err := verifyAs(element, typeName, verifyValue)
		if err != nil {
			return fmt.Errorf("%s[%d]: %w", member, index, err)
		}
		*lines = append(*lines, description)
	}
	return nil
}
