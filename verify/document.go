package verify

import (
	"errors"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/record"
)

// VerifyDocument checks one JSON document and describes what it proves, one line for each item.
// The document is a result, a certificate, an audit bundle, an event, a piece of evidence, or the
// gateway's response with a list of them. It is invalid if any member is changed, added or
// removed, apart from those that the description calls not certified.
func (v *Verifier) VerifyDocument(data []byte) (description string, err error) {
	var members map[string]jsontext.Value
	if err := json.Unmarshal(data, &members); err != nil {
		return "", fmt.Errorf("the document is not a JSON object: %w", err)
	}
	switch {
	case members["result"] != nil:
		return verifyAs(data, "audit bundle", v.verifyAuditDocument)
	case members["decision"] != nil:
		return verifyAs(data, "result", v.verifyResultDocument)
	case members["certificate"] != nil:
		return verifyAs(data, "event", v.verifyEventDocument)
	case members["checkpoint"] != nil:
		return verifyAs(data, "certificate", v.verifyCertificateDocument)
	case members["kind"] != nil && members["replica"] != nil:
		return verifyAs(data, "evidence", v.verifyEvidenceDocument)
	case members["results"] != nil || members["events"] != nil || members["evidence"] != nil:
		return v.verifyList(data)
	}
	return "", errors.New("the document is not a result, certificate, audit bundle, event, evidence or a list of them")
}

func verifyAs[T any](data []byte, typeName string, verifyValue func(*T) (string, error)) (string, error) {
	value, err := decodeExactly[T](data)
	if err != nil {
		return "", fmt.Errorf("malformed %s: %w", typeName, err)
	}
	description, err := verifyValue(value)
	if err != nil {
		return "", fmt.Errorf("invalid %s: %w", typeName, err)
	}
	return fmt.Sprintf("valid %s: %s", typeName, description), nil
}

func (v *Verifier) verifyResultDocument(result *Result) (string, error) {
	if err := v.VerifyResult(result); err != nil {
		return "", err
	}
	return describeResult(result), nil
}

func (v *Verifier) verifyAuditDocument(bundle *AuditBundle) (string, error) {
	if err := v.VerifyAudit(bundle); err != nil {
		return "", err
	}
	return describeAudit(bundle), nil
}

func (v *Verifier) verifyEventDocument(event *Event) (string, error) {
	if err := v.VerifyEvent(event); err != nil {
		return "", err
	}
	return DescribeEntry(event.Record), nil
}

func (v *Verifier) verifyCertificateDocument(certificate *Certificate) (string, error) {
	entry, err := v.VerifyCertificate(certificate)
	if err != nil {
		return "", err
	}
	return DescribeEntry(entry), nil
}

// verifyEvidenceDocument checks evidence that comes without a certificate. Signatures cover the
// origin, so at most one committee accepts it.
func (v *Verifier) verifyEvidenceDocument(evidence *record.Evidence) (string, error) {
	if epoch := evidence.GetEpoch(); epoch > 0 {
		return "", fmt.Errorf("cluster.json lacks the keys of epoch %d; verify the exclusion record with its certificate instead", epoch)
	}
	var failures []error
	for committee := range v.config.Committees {
		origin := v.config.GetOrigin(committee)
		offense, err := CheckEvidence(evidence, v.genesis[origin])
		if err == nil {
			return fmt.Sprintf("%s by replica %d of %s in round %d", evidence.Kind, offense.Replica, origin, offense.Round), nil
		}
		failures = append(failures, fmt.Errorf("committee %d: %w", committee, err))
	}
	return "", errors.Join(failures...)
}

// verifyList checks the response of the history, feed or evidence endpoint.
func (v *Verifier) verifyList(data []byte) (string, error) {
	var list struct {
		Results  []jsontext.Value `json:"results"`
		Events   []jsontext.Value `json:"events"`
		Evidence []jsontext.Value `json:"evidence"`
		Cursor   string           `json:"cursor"`
	}
	if err := json.Unmarshal(data, &list, json.RejectUnknownMembers(true)); err != nil {
		return "", fmt.Errorf("malformed list: %w", err)
	}
	results, resultsErr := verifyElements(list.Results, "results", "result", v.verifyResultDocument)
	events, eventsErr := verifyElements(list.Events, "events", "event", v.verifyEventDocument)
	evidence, evidenceErr := verifyElements(list.Evidence, "evidence", "evidence", v.verifyEventDocument)
	if err := errors.Join(resultsErr, eventsErr, evidenceErr); err != nil {
		return "", err
	}
	itemCount := len(list.Results) + len(list.Events) + len(list.Evidence)
	return fmt.Sprintf("%s%s%svalid list of length %d; its order, completeness and cursor are not certified", results, events, evidence, itemCount), nil
}

func verifyElements[T any](elements []jsontext.Value, member, typeName string, verifyValue func(*T) (string, error)) (string, error) {
	var lines strings.Builder
	for index, element := range elements {
		description, err := verifyAs(element, typeName, verifyValue)
		if err != nil {
			return "", fmt.Errorf("%s[%d]: %w", member, index, err)
		}
		lines.WriteString(description + "\n")
	}
	return lines.String(), nil
}
