package verify

import (
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/record"
)

// VerifyDocument checks one JSON document and describes what it proves, one line for each item.
// The document is a result, a certificate, an audit bundle, an event, a piece of evidence, or a
// response of the gateway that holds them. It is invalid if any member is changed, added or
// removed, apart from those that the description calls not certified.
func (v *Verifier) VerifyDocument(data []byte) (description string, err error) {
	return documentVerifier{v, forkDetector{}}.verifyDocument(data)
}

// documentVerifier checks the documents of one input, each by itself and against the earlier ones.
type documentVerifier struct {
	*Verifier
	forks forkDetector
}

func (v documentVerifier) verifyDocument(data []byte) (string, error) {
	var members map[string]jsontext.Value
	if err := json.Unmarshal(data, &members); err != nil {
		return "", fmt.Errorf("the document is not a JSON object: %w", err)
	}
	switch {
	case members["status"] != nil && members["standing"] != nil:
		return v.verifyErrorResponse(members)
	case members["lines"] != nil:
		return v.verifyExportPage(data)
	case members["result"] != nil:
		return verifyAs(data, "audit bundle", v.verifyAuditDocument)
	case members["decision"] != nil && members["owed_cents"] != nil:
		return verifyAs(data, "result", v.verifyLatestResponse)
	case members["certificate"] != nil && members["owed_cents"] != nil:
		return verifyAs(data, "payment", v.verifyPayment)
	case members["certificate"] != nil && members["trial_cents"] != nil:
		return verifyAs(data, "trial payment", v.verifyTrialPayment)
	case members["certificate"] != nil && members["cause"] != nil:
		return verifyAs(data, "queue item", v.verifyQueueItem)
	case members["certificate"] != nil && members["missing_replicas"] != nil:
		return verifyAs(data, "waiting claim", v.verifyWaitingItem)
	case members["decision"] != nil:
		return verifyAs(data, "result", v.verifyResultDocument)
	case members["certificate"] != nil:
		return verifyAs(data, "event", v.verifyEventDocument)
	case members["checkpoint"] != nil:
		return verifyAs(data, "certificate", v.verifyCertificateDocument)
	case members["kind"] != nil && members["replica"] != nil:
		return verifyAs(data, "evidence", v.verifyEvidenceDocument)
	case members["results"] != nil || members["events"] != nil || members["evidence"] != nil || members["payments"] != nil || members["trial_payments"] != nil || members["items"] != nil || members["claims"] != nil:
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
	if errors.Is(err, ErrFork) {
		return "", err
	} else if err != nil {
		return "", fmt.Errorf("invalid %s: %w", typeName, err)
	}
	return fmt.Sprintf("valid %s: %s", typeName, description), nil
}

func (v documentVerifier) verifyResultDocument(result *Result) (string, error) {
	description, err := v.verifyResultRecords(result)
	if err != nil {
		return "", err
	}
	return description, checkResolutionOrder(result)
}

func (v documentVerifier) verifyResultRecords(result *Result) (string, error) {
	if err := v.VerifyResult(result); err != nil {
		return "", err
	}
	description, err := describeResult(result), v.forks.addCertificate(&result.Certificate, record.Entry{Decision: &result.Decision})
	if event := result.Finalization; event != nil && err == nil {
		err = v.forks.addCertificate(&event.Certificate, event.Record)
	}
	for _, event := range []*Event{result.LateDissent, result.Resolution} {
		if event != nil && err == nil {
			description, err = description+"; "+DescribeEntry(event.Record), v.forks.addCertificate(&event.Certificate, event.Record)
		}
	}
	return description, err
}

func (v documentVerifier) verifyAuditDocument(bundle *AuditBundle) (string, error) {
	if err := v.VerifyAudit(bundle); err != nil {
		return "", err
	}
	_, err := v.verifyResultDocument(&bundle.Result)
	return describeAudit(bundle), err
}

func (v documentVerifier) verifyEventDocument(event *Event) (string, error) {
	if err := v.VerifyEvent(event); err != nil {
		return "", err
	}
	return DescribeEntry(event.Record), v.forks.addCertificate(&event.Certificate, event.Record)
}

func (v documentVerifier) verifyCertificateDocument(certificate *Certificate) (string, error) {
	entry, err := v.VerifyCertificate(certificate)
	if err != nil {
		return "", err
	}
	return DescribeEntry(entry), v.forks.addCertificate(certificate, entry)
}

// verifyEvidenceDocument checks evidence that comes without a certificate. Signatures cover the
// origin, so at most one committee accepts it.
func (v documentVerifier) verifyEvidenceDocument(evidence *record.Evidence) (string, error) {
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
