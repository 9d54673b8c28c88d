package main

import (
	"bytes"
	"flag"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

var checkArgumentsPath = flag.String("check-arguments", "", "the `file` of that name from a fault run, in whose recording to plant violations")

// plantedRun is a copy of a recording whose certificates have been verified. A record that is altered
// afterwards stands for one that a quorum has wrongly certified.
type plantedRun struct {
	t          *testing.T
	original   *checker
	operations []*operation
}

// findMiddle returns the middle one of the elements that match, which lies among the faults.
func findMiddle[Element any](t *testing.T, elements []Element, isMatch func(Element) bool) Element {
	matches := slices.DeleteFunc(slices.Clone(elements), func(element Element) bool { return !isMatch(element) })
	if len(matches) == 0 {
		t.Fatal("the recording has no element for this violation")
	}
	return matches[len(matches)/2]
}

func (p *plantedRun) findOperation(kind string, isMatch func(*operation) bool) *operation {
	return findMiddle(p.t, p.operations, func(o *operation) bool { return o.Kind == kind && o.Status == http.StatusOK && isMatch(o) })
}

// alterRecord changes one record in every response.
func (p *plantedRun) alterRecord(isMatch func(*entry) bool, alter func(*entry)) {
	index := findMiddle(p.t, p.original.log, isMatch).index
	for _, o := range p.operations {
		for _, e := range o.entries {
			if e.index == index {
				alter(e)
			}
		}
	}
}

func hasEntries(o *operation) bool { return len(o.entries) > 0 }

func isPaidCommit(e *entry) bool {
	return e.Outcome == semanticCommit && e.Hold == "" && e.Verdict == "approve"
}

func (p *plantedRun) followsErasure(o *operation) bool {
	erasure := p.original.erasures[getOriginalID(o.ClaimID)]
	return erasure != nil && o.Start > p.original.observationTimes[erasure.index]
}

var plantedViolations = []struct {
	name, promise string
	plant         func(p *plantedRun)
}{
	{"altered checkpoint", promiseCertified, func(p *plantedRun) {
		o := p.findOperation(kindAudit, hasEntries)
		o.Body, o.entries = bytes.Replace(o.Body, []byte(`\ncommit `), []byte(`\ncommit 1`), 1), nil
		p.original.verifyResponse(o)
	}},
	{"second record at an index", promiseUnique, func(p *plantedRun) {
		p.findOperation(kindGet, hasEntries).entries[0].leaf = []byte("{}")
	}},
	{"lost record", promiseDurable, func(p *plantedRun) {
		o := p.findOperation(kindFinalFeed, hasEntries)
		o.entries = o.entries[1:]
	}},
	{"payout above the claim", promiseChecked, func(p *plantedRun) {
		p.alterRecord(isPaidCommit, func(e *entry) { e.PayoutCents = new(e.Terms.ClaimedCents + 1) })
	}},
	{"stale read", promiseFresh, func(p *plantedRun) {
		p.findOperation(kindLatest, func(o *operation) bool { return o.summary.Sequence == 1 && len(p.original.histories[o.ClaimID]) > 1 }).moveToEnd(p)
	}},
	{"exclusion of an honest replica", promiseEvidence, func(p *plantedRun) {
		p.alterRecord(func(e *entry) bool { return e.Kind == "exclusion" }, func(e *entry) { e.Replica = len(p.original.initialMembers) })
	}},
	{"slow decisions", promiseLive, func(p *plantedRun) {
		for position, o := range p.operations {
			if o.Kind == kindSubmit && position%25 == 0 {
				o.Start -= decisionTimeout
			}
		}
	}},
	{"altered rationale", promiseAudit, func(p *plantedRun) {
		o := p.findOperation(kindAudit, hasEntries)
		o.Body = bytes.Replace(o.Body, []byte(`"rationale":"`), []byte(`"rationale":"x`), 1)
	}},
	{"evicted claim without a bundle", promiseEvicted, func(p *plantedRun) {
		p.findOperation(kindAudit, func(o *operation) bool { return o.IsFinal }).Status = http.StatusServiceUnavailable
	}},
	{"resolution with another amount", promiseResolutions, func(p *plantedRun) {
		p.alterRecord(func(e *entry) bool { return e.Kind == recordResolution && e.Verdict == "approve" }, func(e *entry) { e.PayoutCents = new(*e.PayoutCents + 1) })
	}},
	{"payment that is a cent too high", promisePayments, func(p *plantedRun) {
		o := p.findOperation(kindPayments, hasEntries)
		o.summary.Payments = slices.Clone(o.summary.Payments)
		o.summary.Payments[0].OwedCents++
	}},
	{"page that skips a payment", promisePayments, func(p *plantedRun) {
		o := p.findOperation(kindPayments, func(o *operation) bool { return len(o.entries) > 1 })
		o.entries, o.summary.Payments = o.entries[1:], o.summary.Payments[1:]
	}},
	{"repeated transfer", promisePayments, func(p *plantedRun) {
		o := findMiddle(p.t, p.operations, func(o *operation) bool { return len(o.Transfers) > 0 })
		o.Transfers = append(slices.Clone(o.Transfers), o.Transfers[0])
	}},
	{"decrease without a hold", promiseHolds, func(p *plantedRun) {
		p.alterRecord(func(e *entry) bool { return e.Hold == "payout_decrease" }, func(e *entry) { e.Hold = "" })
	}},
	{"finalization against late dissent", promiseConclusive, func(p *plantedRun) {
		p.alterRecord(func(e *entry) bool { return e.Hold == recordLateDissent && e.PayoutCents != nil }, func(e *entry) { e.Hold = "" })
	}},
	{"payment despite abstentions", promiseConclusive, func(p *plantedRun) {
		p.alterRecord(func(e *entry) bool { return e.Hold == heldByAbstentions && e.PayoutCents != nil && e.Attempt == 1 }, func(e *entry) { e.Hold = "" })
	}},
	{"retry that replaces the answers of its abort", promiseFirstAnswers, func(p *plantedRun) {
		p.alterRecord(func(e *entry) bool {
			return e.Hold == earlierDissent && e.PayoutCents != nil && e.Attempt > 1 && !p.original.followsLastingDissent(e, e.Sequence)
		}, func(e *entry) { e.Hold = "" })
	}},
	{"unconfirmed cancellation of a waiting payout", promiseResolutions, func(p *plantedRun) {
		omitConfirmation := func(o *operation) *operation {
			altered := *o
			altered.Resolution = new(*o.Resolution)
			altered.Resolution.AllowDecrease = false
			return &altered
		}
		note := p.findOperation(kindResolve, func(o *operation) bool {
			return p.original.cancelsWaitingPayout(omitConfirmation(o)) && !p.original.isUnconfirmedDecrease(omitConfirmation(o))
		}).Resolution.Note
		for index, o := range p.operations {
			if o.Kind == kindResolve && o.Resolution.Note == note {
				p.operations[index] = omitConfirmation(o)
			}
		}
	}},
	{"waiver without a command", promiseWaivers, func(p *plantedRun) {
		p.alterRecord(func(e *entry) bool { return e.getAppliedCommand().Action == "add_dissent_waiver" }, func(e *entry) { e.Applied = false })
	}},
	{"finalization with another amount", promiseFinalized, func(p *plantedRun) {
		p.alterRecord(func(e *entry) bool {
			return e.Kind == recordFinalization && p.original.getPrefix(e.ClaimID, e.Sequence)[e.DecisionSequence-1].PayoutCents != nil
		}, func(e *entry) { e.PayoutCents = new(*e.PayoutCents + 1) })
	}},
	{"finalized commit among the waiting", promiseWaiting, func(p *plantedRun) { p.findOperation(kindWaiting, hasEntries).moveToEnd(p) }},
	{"payment during an archive outage", promiseArchived, func(p *plantedRun) {
		outage := p.original.archiveOutages[0]
		o := p.findOperation(kindPayments, func(o *operation) bool {
			return hasEntries(o) && o.Start > outage.end && o.Start < outage.end+recoveryTimeout
		})
		o.Start, o.End = outage.end-2*time.Second, outage.end-time.Second
	}},
	{"altered record in the bucket", promiseArchived, func(p *plantedRun) {
		o := p.findOperation(kindArchivedBundle, func(*operation) bool { return true })
		o.content = bytes.Replace(o.content, []byte("approve"), []byte("Approve"), 1)
	}},
	{"complete page that withholds payments", promisePaymentDelay, func(p *plantedRun) {
		p.findOperation(kindPayments, func(o *operation) bool { return o.summary.Complete }).moveToEnd(p)
	}},
	{"decisions that wait for the archive", promiseArchiveOutage, func(p *plantedRun) {
		for _, o := range p.operations {
			for _, outage := range p.original.archiveOutages {
				if outage.contains(o.End) {
					o.End = outage.end + time.Second
				}
			}
		}
	}},
	{"removed replica as a supporter", promiseMembership, func(p *plantedRun) {
		isRemoved := func(m member) bool { return m.Role == roleRemoved }
		p.alterRecord(func(e *entry) bool { return isPaidCommit(e) && slices.ContainsFunc(e.members, isRemoved) },
			func(e *entry) { e.Supporters = append([]int{slices.IndexFunc(e.members, isRemoved)}, e.Supporters...) })
	}},
	{"history without its erasure", promiseErasure, func(p *plantedRun) { p.findOperation(kindHistory, p.followsErasure).erasure = nil }},
}

// moveToEnd makes o the last request of the recording.
func (o *operation) moveToEnd(p *plantedRun) {
	o.Start = p.operations[len(p.operations)-1].End + time.Second
	o.End = o.Start + time.Second
}

func TestViolationsPlantedInARecordingAreDetected(t *testing.T) {
	if *checkArgumentsPath == "" {
		t.Skip("-check-arguments is not set")
	}
	text, err := os.ReadFile(*checkArgumentsPath)
	if err != nil {
		t.Fatal(err)
	}
	original, operations, err := loadRecording(strings.Fields(string(text)))
	if err != nil {
		t.Fatal(err)
	}
	// Verifying the audits takes most of the time of a check.
	auditCount := 0
	operations = slices.DeleteFunc(operations, func(o *operation) bool {
		if o.Kind == kindAudit {
			auditCount++
		}
		return o.Kind == kindAudit && auditCount%20 > 0
	})
	knownViolations := original.checkOperations(operations).violations
	for _, violation := range plantedViolations {
		t.Run(violation.name, func(t *testing.T) {
			t.Parallel()
			p := &plantedRun{t: t, original: original}
			for _, o := range original.operations {
				copied := *o
				copied.entries = nil
				for _, e := range o.entries {
					copied.entries = append(copied.entries, new(*e))
				}
				p.operations = append(p.operations, &copied)
			}
			violation.plant(p)
			c, err := newChecker(original.checkOptions)
			if err != nil {
				t.Fatal(err)
			}
			isNew := func(message string) bool { return !slices.Contains(knownViolations[violation.promise], message) }
			if !slices.ContainsFunc(c.checkOperations(p.operations).violations[violation.promise], isNew) {
				t.Errorf("expected a new violation of %s", violation.promise)
			}
		})
	}
}
