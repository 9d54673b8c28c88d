package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	semanticCommit = "semantic_commit"
	verdictCommit  = "verdict_commit"
	abort          = "abort"

	recordDecision     = "decision"
	recordResolution   = "resolution"
	recordLateDissent  = "late_dissent"
	recordLateBallots  = "late_ballots"
	recordFinalization = "finalization"
	recordReview       = "review"

	actionAccept = "accept"
	actionKeep   = "keep"
)

type digest = [sha256.Size]byte

type coverage struct {
	Type            string `json:"type"`
	LimitCents      int64  `json:"limit_cents"`
	DeductibleCents int64  `json:"deductible_cents"`
	EffectiveFrom   string `json:"effective_from"`
	EffectiveTo     string `json:"effective_to"`
}

type terms struct {
	LossDate     string   `json:"loss_date"`
	ClaimedCents int64    `json:"claimed_cents"`
	Coverage     coverage `json:"coverage"`
}

// historyContext is the state of its history that an amendment pins at its admission.
type historyContext struct {
	Original   terms   `json:"original"`
	Previous   terms   `json:"previous"`
	OwedCents  int64   `json:"owed_cents"`
	Resolution *answer `json:"resolution,omitempty"`
}

// claim is a claim, or the facts of a claim if NarrativeDigest is set.
type claim struct {
	ID              string            `json:"claim_id"`
	Attempt         int               `json:"attempt"`
	LossDate        string            `json:"loss_date"`
	ClaimedCents    int64             `json:"claimed_cents"`
	Coverage        coverage          `json:"coverage"`
	Narrative       string            `json:"narrative"`
	NarrativeDigest string            `json:"narrative_digest,omitempty"`
	Facts           map[string]string `json:"facts,omitempty"`
	History         historyContext    `json:"history,omitzero"`
}

type certificate struct {
	Version        int           `json:"version"`
	Record         []byte        `json:"record"`
	Index          int           `json:"index"`
	InclusionProof [][]byte      `json:"inclusion_proof"`
	Checkpoint     string        `json:"checkpoint"`
	Epochs         []certificate `json:"epochs,omitempty"`
	// EpochChain replaces Epochs in a recording.
	EpochChain int `json:"epoch_chain,omitempty"`
}

// document is a result (Decision is set) or an event (Record is set).
type document struct {
	Decision     json.RawMessage `json:"decision,omitempty"`
	Record       json.RawMessage `json:"record,omitempty"`
	Certificate  certificate     `json:"certificate"`
	SupersededBy string          `json:"superseded_by,omitempty"`
	Note         *note           `json:"note,omitempty"`
}

// note is the text behind the note_digest of a resolution.
type note struct {
	Text string `json:"text"`
	Salt string `json:"salt"`
}

func (n *note) computeDigest() string {
	salt, _ := hex.DecodeString(n.Salt)
	return fmt.Sprintf("%x", sha256.Sum256([]byte("quorate/note/v1\x00"+string(salt)+n.Text)))
}

// record has the members of every kind of log record.
type record struct {
	Kind         string          `json:"kind"`
	ClaimID      string          `json:"claim_id,omitempty"`
	Attempt      int             `json:"attempt,omitempty"`
	Sequence     int             `json:"sequence,omitempty"`
	Outcome      string          `json:"outcome,omitempty"`
	Verdict      string          `json:"verdict,omitempty"`
	PayoutCents  *int64          `json:"payout_cents,omitempty"`
	ReasonCodes  []string        `json:"reason_codes,omitempty"`
	Supporters   []int           `json:"supporters,omitempty"`
	AbortReason  string          `json:"abort_reason,omitempty"`
	ClaimDigest  string          `json:"claim_digest,omitempty"`
	VotesDigest  string          `json:"votes_digest,omitempty"`
	PolicyDigest string          `json:"policy_digest,omitempty"`
	Simulated    bool            `json:"simulated,omitempty"`
	Replica      int             `json:"replica,omitempty"`
	Standing     string          `json:"standing,omitempty"`
	Evidence     *evidence       `json:"evidence,omitempty"`
	Epoch        int             `json:"epoch,omitempty"`
	VerifierKey  string          `json:"verifier_key,omitempty"`
	Command      json.RawMessage `json:"command,omitempty"`
	Time         time.Time       `json:"time,omitzero"`
	RulesVersion int             `json:"rules_version,omitempty"`
	Terms        terms           `json:"terms,omitzero"`
	Submitter    submitter       `json:"submitter,omitzero"`
	Explanation  *explanation    `json:"explanation,omitempty"`
	Timing       timing          `json:"timing,omitzero"`
	Note         string          `json:"note,omitempty"`
	NoteDigest   string          `json:"note_digest,omitempty"`
	Applied      bool            `json:"applied,omitempty"`

	MembershipEpoch int      `json:"membership_epoch,omitempty"`
	Replicas        []member `json:"replicas,omitempty"`

	Hold              string `json:"hold,omitempty"`
	SuggestedCents    int64  `json:"suggested_cents,omitempty"`
	Action            string `json:"action,omitempty"`
	ContestedClaimID  string `json:"contested_claim_id,omitempty"`
	ContestedSequence int    `json:"contested_sequence,omitempty"`

	DecisionIndex int  `json:"decision_index,omitempty"`
	Agrees        bool `json:"agrees,omitempty"`

	// Ballots is an object in a decision, and an array in a late_ballots record.
	Ballots          json.RawMessage `json:"ballots,omitempty"`
	Waived           []waiver        `json:"waived,omitempty"`
	DecisionSequence int             `json:"decision_sequence,omitempty"`
	LateVoters       []int           `json:"late_voters,omitempty"`
	Abstainers       []int           `json:"abstainers,omitempty"`
	Open             bool            `json:"open,omitempty"`
	QueueCause       string          `json:"queue_cause,omitempty"`
}

type timing struct {
	Trigger string `json:"trigger"`
}

type submitter struct {
	TokenName      string `json:"token_name"`
	MaxPayoutCents *int64 `json:"max_payout_cents,omitempty"`
}

type explanation struct {
	Disagreement bool `json:"disagreement"`
	Approvals    int  `json:"approvals"`
	Denials      int  `json:"denials"`
	Abstentions  int  `json:"abstentions"`
	Missing      int  `json:"missing"`

	Obstacle          string       `json:"obstacle"`
	Threshold         int          `json:"threshold"`
	LargestAgreement  int          `json:"largest_agreement"`
	AbstentionReasons []namedCount `json:"abstention_reasons,omitempty"`
}

type namedCount struct {
	Name  string `json:"name"`
	Count int    `json:"count"`
}

// countsTowardAttemptLimit reports whether an abort counts toward max_attempts. Under rules
// version 1, which has no explanation, every abort does.
func (r *record) countsTowardAttemptLimit() bool {
	return r.Explanation == nil || r.Explanation.Disagreement
}

func (r *record) isDisagreement() bool {
	return r.AbortReason == "split_verdict" || r.AbortReason == "contested"
}

type attemptKey struct {
	claimID string
	attempt int
}

func getOriginalID(claimID string) string {
	originalID, _, _ := strings.Cut(claimID, "~")
	return originalID
}

func hashParts(parts ...[]byte) digest {
	return sha256.Sum256(bytes.Join(parts, nil))
}

func encodeUint64[T int | int64 | uint64](value T) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(value))
}

func encodeUint32(value int) []byte {
	return binary.BigEndian.AppendUint32(nil, uint32(value))
}

func encodeString(value string) []byte {
	return append(encodeUint64(len(value)), value...)
}

func formatDigest(value digest) string { return hex.EncodeToString(value[:]) }

// decodeDigest returns the bytes of a hexadecimal digest. Malformed input yields a prefix, which
// matches no hash.
func decodeDigest(text string) []byte {
	value, _ := hex.DecodeString(text)
	return value
}

func (c *claim) getTerms() terms { return terms{c.LossDate, c.ClaimedCents, c.Coverage} }

func encodeTerms(t terms) []byte {
	return slices.Concat(encodeString(t.LossDate), encodeUint64(t.ClaimedCents), encodeString(t.Coverage.Type),
		encodeUint64(t.Coverage.LimitCents), encodeUint64(t.Coverage.DeductibleCents),
		encodeString(t.Coverage.EffectiveFrom), encodeString(t.Coverage.EffectiveTo))
}

func (c *claim) computeDigest() string {
	narrativeDigest := c.NarrativeDigest
	if narrativeDigest == "" {
		narrativeDigest = formatDigest(hashParts([]byte(c.Narrative)))
	}
	var encodedFacts []byte
	if len(c.Facts) > 0 {
		// Marshal cannot fail on a map of strings, and equals RFC 8785 for alphanumeric ones.
		text, _ := json.Marshal(c.Facts)
		encodedFacts = encodeString(string(text))
	}
	return formatDigest(hashParts([]byte("quorate/claim/v1\x00"), encodeString(c.ID), encodeUint64(c.Attempt),
		encodeTerms(c.getTerms()), decodeDigest(narrativeDigest), encodedFacts))
}

func (c *claim) computeSubject(policyDigest string) digest {
	subject := hashParts([]byte("quorate/subject/v1\x00"), decodeDigest(c.computeDigest()), encodeUint64(c.Attempt),
		decodeDigest(policyDigest))
	if c.History == (historyContext{}) {
		return subject
	}
	var encodedResolution []byte
	if resolution := c.History.Resolution; resolution != nil {
		encodedResolution = append(encodeString(resolution.Verdict), encodeUint64(resolution.PayoutCents)...)
		for _, code := range resolution.ReasonCodes {
			encodedResolution = append(encodedResolution, encodeString(code)...)
		}
	}
	return hashParts([]byte("quorate/history-subject/v2\x00"), subject[:], encodeTerms(c.History.Original),
		encodeTerms(c.History.Previous), encodeUint64(c.History.OwedCents), encodedResolution)
}

// canonicalizeJSON equals RFC 8785 for documents with ASCII strings and integer numbers.
func canonicalizeJSON(text []byte) ([]byte, error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	var value any
	if err := decoder.Decode(&value); err != nil {
		return nil, err
	}
	var output bytes.Buffer
	encoder := json.NewEncoder(&output)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return bytes.TrimSpace(output.Bytes()), err
}
