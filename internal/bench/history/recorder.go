package history

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"sync"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// maxViolationsPerKind keeps the report of a thoroughly broken run readable.
const maxViolationsPerKind = 20

// Assumptions is what the checker is told about the run.
type Assumptions struct {
	// Byzantine holds the replicas that were configured to misbehave.
	Byzantine map[Replica]bool
	// ClaimIDPrefix is common to all claim IDs of the run. The feed's other decisions are ignored.
	ClaimIDPrefix string
}

// Replica identifies a node.
type Replica struct{ Committee, Index int }

// Event is a verified record other than a decision.
type Event struct {
	record.Entry
	Position Position
}

// Recorder collects the operations of one run. The Record methods are safe for concurrent use;
// the other methods must not run concurrently with any.
type Recorder struct {
	config      *cluster.Config
	verifier    *verify.Verifier
	assumptions Assumptions
	origins     map[string]int
	// thresholds holds the support threshold of each committee.
	thresholds []int
	// familyIndexes holds the family of each replica, by committee.
	familyIndexes [][]int

	mutex           sync.Mutex
	submissions     []*Submission
	reads           []*Read
	decisions       map[recordKey]*Decision
	finalizations   map[recordKey]*Finalization
	ballots         map[Position]ballotSet
	events          []Event
	excluded        []Replica
	policies        map[claim.Digest]*checker.Policy
	isFeedComplete  bool
	violations      []Violation
	violationCounts map[string]int

	attempts map[claim.Digest]*Attempt
}

type recordKey struct {
	index      uint64
	recordHash [sha256.Size]byte
}

func newRecordKey(certificate *verify.Certificate) recordKey {
	return recordKey{certificate.Index, sha256.Sum256(certificate.Record)}
}

// NewRecorder returns a recorder that verifies against config.
func NewRecorder(config *cluster.Config, assumptions Assumptions) (*Recorder, error) {
	verifier, err := verify.New(config)
	if err != nil {
		return nil, err
	}
	policy, err := checker.ParsePolicy(config.Policy)
	if err != nil {
		return nil, err
	}
	recorder := &Recorder{
		config:          config,
		verifier:        verifier,
		assumptions:     assumptions,
		origins:         map[string]int{},
		decisions:       map[recordKey]*Decision{},
		finalizations:   map[recordKey]*Finalization{},
		ballots:         map[Position]ballotSet{},
		policies:        map[claim.Digest]*checker.Policy{policy.GetDigest(): policy},
		violationCounts: map[string]int{},
	}
	for committee := range config.Committees {
		membership, err := config.NewMembership(committee)
		if err != nil {
			return nil, err
		}
		recorder.origins[membership.Origin] = committee
		recorder.thresholds = append(recorder.thresholds, computeThreshold(membership))
		recorder.familyIndexes = append(recorder.familyIndexes, membership.GetFamilyIndexes())
	}
	return recorder, nil
}

// RecordResult verifies the certificate of result. If it is invalid, RecordResult records a
// violation and returns nil.
func (r *Recorder) RecordResult(result *verify.Result) *Decision {
	if err := r.verifier.VerifyResult(result); err != nil {
		r.addViolation(1, "invalid_certificate", "the result for %s: %v", result.Decision.ClaimID, err)
		return nil
	}
	key := newRecordKey(&result.Certificate)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if result.Finalization != nil {
		r.internFinalization(result.Finalization)
	}
	decision := r.decisions[key]
	if decision == nil {
		decision = &Decision{Decision: result.Decision, Position: r.getPosition(&result.Certificate)}
		r.decisions[key] = decision
	}
	return decision
}

func (r *Recorder) getPosition(certificate *verify.Certificate) Position {
	origin, _, _ := strings.Cut(certificate.Checkpoint, "\n")
	return Position{Committee: r.origins[origin], Index: certificate.Index}
}

// RecordSubmission takes ownership of a submission that has ended or was abandoned.
func (r *Recorder) RecordSubmission(submission *Submission) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.submissions = append(r.submissions, submission)
}

// RecordRead takes ownership of a read that has returned.
func (r *Recorder) RecordRead(read *Read) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reads = append(r.reads, read)
}

// RecordFeedResult records a result of the final pass over the feed.
func (r *Recorder) RecordFeedResult(result *verify.Result) {
	if !strings.HasPrefix(result.Decision.ClaimID, r.assumptions.ClaimIDPrefix) {
		return
	}
	if decision := r.RecordResult(result); decision != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		decision.isInFeed = true
	}
}

// AreAllRecordsInFeed reports whether the final pass has returned every recorded decision and finalization.
func (r *Recorder) AreAllRecordsInFeed() bool {
	for _, finalized := range r.finalizations {
		if !finalized.isInFeed {
			return false
		}
	}
	for _, decision := range r.decisions {
		if !decision.isInFeed {
			return false
		}
	}
	return true
}

// RecordFeedEnd records that the final pass, which began after every submission had ended,
// reached the end of the feed.
func (r *Recorder) RecordFeedEnd() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isFeedComplete = true
}

// RecordEvent verifies and records a record other than a decision.
func (r *Recorder) RecordEvent(event *verify.Event) {
	// VerifyEvent also checks the evidence inside an exclusion.
	if err := r.verifier.VerifyEvent(event); err != nil {
		if exclusion := event.Record.Exclusion; exclusion != nil {
			r.addViolation(4, "invalid_evidence", "the exclusion of replica %d: %v", exclusion.Replica, err)
		} else {
			r.addViolation(1, "invalid_certificate", "the %s record %d: %v", event.Record.Kind, event.Certificate.Index, err)
		}
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.events = append(r.events, Event{Entry: event.Record, Position: r.getPosition(&event.Certificate)})
	if event.Record.Finalization != nil {
		r.internFinalization(event).isInFeed = true
	}
	if late := event.Record.LateBallots; late != nil {
		r.addLateBallots(r.getPosition(&event.Certificate).Committee, late)
	}
	if admin := event.Record.Admin; admin != nil && admin.Applied && admin.Command.Action == record.ActionSetPolicy {
		if policy, err := checker.ParsePolicy(admin.Command.Policy); err == nil {
			r.policies[policy.GetDigest()] = policy
		}
	}
}

// RecordExcluded records a replica that the status shows as excluded.
func (r *Recorder) RecordExcluded(replica Replica) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.excluded = append(r.excluded, replica)
}

// RecordAudit checks the audit bundle that was returned for a saved decision.
func (r *Recorder) RecordAudit(saved *Decision, bundle *verify.AuditBundle) {
	if err := r.verifier.VerifyAudit(bundle); err != nil {
		r.addViolation(1, "invalid_audit", "the audit bundle of %s: %v", saved.ClaimID, err)
		return
	}
	if audited := r.RecordResult(&bundle.Result); audited != saved {
		r.addViolation(1, "invalid_audit", "the audit bundle of %s holds %s", saved, audited)
	}
	for _, vote := range bundle.ListBallots() {
		_, isPresent := vote.GetRationale()
		isByzantine := r.assumptions.Byzantine[Replica{saved.Position.Committee, vote.Replica}]
		if !isPresent && !isByzantine && vote.Answer.RationaleDigest != "" {
			r.addViolation(1, "lost_rationale", "the audit bundle of %s lacks the rationale of honest replica %d", saved.ClaimID, vote.Replica)
		}
	}
}

// RecordUnreadable records that saved data could not be read from a healed cluster.
func (r *Recorder) RecordUnreadable(description string, err error) {
	r.addViolation(1, "unreadable", "%s after the run: %v", description, err)
}

// RecordUnexpectedError records a response that the API does not allow, or a node that crashed.
func (r *Recorder) RecordUnexpectedError(err error) {
	r.addViolation(5, "unexpected_error", "%v", err)
}

func (r *Recorder) addViolation(promise int, kind, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.violationCounts[kind]++; r.violationCounts[kind] <= maxViolationsPerKind {
		r.violations = append(r.violations, Violation{Promise: promise, Kind: kind, Detail: fmt.Sprintf(format, arguments...)})
	}
}

// GetSubmissions returns every recorded submission.
func (r *Recorder) GetSubmissions() []*Submission { return r.submissions }

// GetReads returns every recorded read.
func (r *Recorder) GetReads() []*Read { return r.reads }

// GetEvents returns every verified event.
func (r *Recorder) GetEvents() []Event { return r.events }

// GetPolicy returns the policy that has digest, or nil.
func (r *Recorder) GetPolicy(digest claim.Digest) *checker.Policy { return r.policies[digest] }

// GetAttempts returns the attempts by claim digest. No submission may be recorded afterwards.
func (r *Recorder) GetAttempts() map[claim.Digest]*Attempt {
	if r.attempts != nil {
		return r.attempts
	}
	r.attempts = make(map[claim.Digest]*Attempt, len(r.submissions))
	for _, submission := range r.submissions {
		if submission.Refusal != nil {
			continue
		}
		digest := submission.Facts.ComputeDigest()
		attempt := r.attempts[digest]
		if attempt == nil {
			attempt = &Attempt{Facts: &submission.Facts, IsBulk: submission.IsBulk, ScheduledAt: Never, SentAt: Never, AdmittedAt: Never, DecidedAt: Never}
			r.attempts[digest] = attempt
		}
		attempt.ScheduledAt = min(attempt.ScheduledAt, submission.ScheduledAt)
		attempt.SentAt = min(attempt.SentAt, submission.SentAt)
		attempt.AdmittedAt = min(attempt.AdmittedAt, submission.AdmittedAt)
		switch decision := submission.Decision; {
		case decision == nil:
		case decision.ClaimDigest != digest || decision.ClaimID != submission.Facts.ID || decision.Attempt != submission.Facts.Attempt:
			r.addViolation(1, "wrong_result", "the submission of %s attempt %d with digest %s returned %s with digest %s",
				submission.Facts.ID, submission.Facts.Attempt, digest, decision, decision.ClaimDigest)
		default:
			attempt.Decision, attempt.DecidedAt = decision, min(attempt.DecidedAt, submission.EndedAt)
		}
	}
	return r.attempts
}
