// Package history records what clients send and receive, and checks the record against the
// five promises:
//
//  1. A claim ID never has two different committed outcomes, and a saved decision is never lost.
//  2. Every committed form passes the checker, and sets no total that a ballot without a waiver contests or could contest.
//  3. Decisions in a history follow submission order, and a read returns the latest or refuses.
//  4. A replica is excluded only with evidence that verifies offline.
//  5. Within the fault limit, 99% of claims are decided within 30 seconds.
//
// It judges by cluster.json and the clients' observations alone. All times are offsets on one
// monotonic clock.
package history

import (
	"fmt"
	"math"
	"time"

	"github.com/lorvane/quorate/claim"
)

// Never is the time of something that did not happen.
const Never time.Duration = math.MaxInt64

// Decision is a decision whose certificate the recorder has verified. Equal records at one log
// position share one Decision.
type Decision struct {
	claim.Decision
	Position Position
	// Finalizations is in log order. Recorder.Check sets it.
	Finalizations []*Finalization
	// isInFeed is set once the final pass over the feed has returned the decision.
	isInFeed bool
}

func (d *Decision) String() string {
	if d == nil {
		return "no decision"
	}
	return fmt.Sprintf("the %s of %s attempt %d (sequence %d, record %d)", d.Outcome, d.ClaimID, d.Attempt, d.Sequence, d.Position.Index)
}

// Position identifies a record in the cluster's logs.
type Position struct {
	Committee int
	Index     uint64
}

// Refusal is the definite rejection of a submission, after which it must never be admitted.
type Refusal struct {
	Code string
	// IsConflict distinguishes a 409, which the history must justify, from overload.
	IsConflict bool
}

// Submission is one submission of an attempt, including its retries after unknown outcomes.
type Submission struct {
	Facts  claim.Facts
	IsBulk bool
	// ScheduledAt is the arrival, and SentAt the first transmission.
	ScheduledAt, SentAt time.Duration
	// AdmittedAt is when the client held proof of admission, or Never.
	AdmittedAt time.Duration
	// EndedAt is when the client held the decision or the refusal, or Never.
	EndedAt  time.Duration
	Refusal  *Refusal
	Decision *Decision
}

// ReadStatus is the kind of response to a read.
type ReadStatus uint8

// The responses 503, 200, 202 and 404.
const (
	ReadRefused ReadStatus = iota
	ReadFound
	ReadPending
	ReadNotFound
)

// Read is one quorum read.
type Read struct {
	ClaimID string
	// IsLatest selects the newest result in the history of ClaimID instead of its own result.
	IsLatest                        bool
	Status                          ReadStatus
	ScheduledAt, SentAt, ReturnedAt time.Duration
	Decision                        *Decision
	SupersededBy                    string
	// FinalizationSequence is the sequence of the finalization in the response, or 0.
	FinalizationSequence uint64
}

func (r *Read) String() string {
	operation, response := "get", r.Decision.String()
	if r.IsLatest {
		operation = "get latest"
	}
	switch {
	case r.Status == ReadPending:
		response = "pending"
	case r.Status == ReadNotFound:
		response = "not found"
	case r.SupersededBy != "":
		response += " superseded by " + r.SupersededBy
	}
	if r.FinalizationSequence != 0 {
		response += fmt.Sprint(" with the finalization of sequence ", r.FinalizationSequence)
	}
	return fmt.Sprintf("%s %s (%s to %s) returned %s", operation, r.ClaimID, r.SentAt, r.ReturnedAt, response)
}

// Attempt merges the submissions of one content that were not refused. Each time is the
// earliest among them.
type Attempt struct {
	Facts                                      *claim.Facts
	ScheduledAt, SentAt, AdmittedAt, DecidedAt time.Duration
	IsBulk                                     bool
	// Decision is nil unless one of the submissions returned it.
	Decision *Decision
}

// Violation is one broken promise.
type Violation struct {
	// Promise is the number in the package comment.
	Promise int    `json:"promise"`
	Kind    string `json:"kind"`
	Detail  string `json:"detail"`
}
