package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"
)

const never = time.Duration(math.MaxInt64)

type interval struct{ start, end time.Duration }

func (i interval) contains(t time.Duration) bool { return i.start <= t && t <= i.end }

type checkOptions struct {
	cluster           clusterFile
	committee         int
	byzantineReplicas []int
	laterPolicies     [][]byte
	outages           []interval
	// gatewayOutages holds the periods in which a gateway was stopped, by gateway index.
	gatewayOutages map[int][]interval
	// replicaOutages holds the periods in which a replica was stopped, isolated or without its model, by replica index.
	replicaOutages map[int][]interval
	// archiveOutages are the periods without a working bucket and archiver.
	archiveOutages []interval
	// overloads are the periods in which a burst or a slowed resource can have made the load exceed the capacity.
	overloads []interval
	// revocation is the period in which `token revoke` ran for the second token.
	revocation interval
	// upgradeTime is the time until which the gateways ran the release of format 1, or 0.
	upgradeTime time.Duration
	// acceptedLoss runs from before the restored backups until the gateways adopted the new generation.
	acceptedLoss interval
}

// content summarizes the submissions of one claim digest.
type content struct {
	claim      *claim
	firstStart time.Duration
	// acceptedStart is the start of the first submission that was not refused with 429.
	acceptedStart time.Duration
	// admissionTime is the end of the first 200 or 202 response.
	admissionTime time.Duration
	// lastEnd is the end of the last submission, or never if one got no response.
	lastEnd time.Duration
	// lastUploadEnd is the time by which every submission was written.
	lastUploadEnd time.Duration
	// gateway has received every submission, unless hasSeveralGateways is true.
	gateway            int
	hasSeveralGateways bool
	// predecessorID is set if every submission has named that predecessor.
	predecessorID string
	// mayTakeEffect is false if every submission got a status from 400 to 499.
	mayTakeEffect bool
	// isRefused is true after a 400, 409 or 410, and isAbandoned after a 429 or 503 that was not retried.
	isRefused, isAbandoned bool
	decision               *entry
}

type checker struct {
	checkOptions
	*verifier
	*report
	policies   []*policy
	operations []*operation
	// submissions holds the submit operations, and one for each claim of a batch.
	submissions []*operation
	// log holds the first verified entry of each index, and observationTimes its first arrival.
	log              []*entry
	observationTimes map[int]time.Duration
	histories        map[string][]*entry
	decisions        map[attemptKey]*entry
	openCommits      map[int]*openCommit // by log index
	// earlierBallots holds, by the log index of a commit, the ballots that the attempts which it repeats had at that index.
	earlierBallots map[int][]ballot
	// erasures holds the first applied erase_history command of each original ID.
	erasures     map[string]*entry
	contents     map[string]*content
	contentsByID map[string][]*content
}

func newChecker(options checkOptions) (*checker, error) {
	v, err := newVerifier(&options.cluster, options.committee)
	if err != nil {
		return nil, err
	}
	c := &checker{checkOptions: options, verifier: v, observationTimes: map[int]time.Duration{},
		histories: map[string][]*entry{}, decisions: map[attemptKey]*entry{}, contents: map[string]*content{},
		contentsByID: map[string][]*content{}, openCommits: map[int]*openCommit{}, earlierBallots: map[int][]ballot{}, erasures: map[string]*entry{},
		report: &report{counts: map[string]int{}, assertionCounts: map[string]int{}, violations: map[string][]string{}}}
	for _, text := range append([][]byte{options.cluster.Policy}, options.laterPolicies...) {
		p, err := parsePolicy(text)
		if err != nil {
			return nil, err
		}
		c.policies = append(c.policies, p)
	}
	return c, nil
}

// verifyResponse verifies every certificate in the response of o. It is safe for concurrent use.
func (c *checker) verifyResponse(o *operation) {
	o.Transfers = slices.DeleteFunc(o.Transfers, func(t transfer) bool { return !c.ownsClaim(t.ClaimID) })
	if o.Kind == kindReadiness {
		o.Error += string(o.Body)
	}
	if o.readsBucket() && o.Status != 0 {
		o.verificationErr = json.Unmarshal(o.Body, &o.content)
	}
	if o.Status == 0 || o.Kind == kindReadiness || o.readsBucket() || c.isOtherCommitteeOperation(o) {
		o.Body = nil
		return
	}
	var body struct {
		document
		batchResult
		responseSummary
		committeeStatus
		Results, Events, Evidence, Resolutions, Finalizations []document
		Result, Standing, Resolution, Finalization, Erasure   *document
		LateDissents                                          []document `json:"late_dissents"`
		LateDissent                                           *document  `json:"late_dissent"`
		Code                                                  string
	}
	o.verificationErr = json.Unmarshal(o.Body, &body)
	o.code, o.batchResult = cmp.Or(body.Code, body.Problem.Code), body.batchResult
	documents := slices.DeleteFunc(slices.Concat(body.Results, body.Events, body.Evidence, body.Resolutions, body.LateDissents, body.Finalizations), c.isOtherCommitteeDocument)
	o.summary, o.queueItemCount = body.responseSummary, len(body.Items)
	for _, items := range []*[]listItem{&o.summary.Payments, &o.summary.Items, &o.summary.Claims} {
		*items = slices.DeleteFunc(*items, func(item listItem) bool { return c.isOtherCommitteeDocument(item.document) })
		for index, item := range *items {
			documents = append(documents, item.document)
			(*items)[index].document = document{}
		}
	}
	if o.Status == http.StatusOK && slices.Contains([]string{kindSubmit, kindGet, kindLatest, kindResolve, kindReview}, o.Kind) {
		documents = append(documents, body.document)
	}
	for _, nested := range []*document{body.Result, body.Standing, body.Resolution, body.Problem.Standing} {
		if nested != nil {
			documents = append(documents, *nested)
		}
	}
	for index := range documents {
		if e, err := c.verifyDocument(&documents[index], o.epochChains); err != nil {
			o.verificationErr = errors.Join(o.verificationErr, err)
		} else {
			o.entries = append(o.entries, e)
		}
	}
	for destination, attached := range map[**entry]*document{&o.lateDissent: body.LateDissent, &o.finalization: body.Finalization, &o.erasure: body.Erasure} {
		if attached != nil {
			var err error
			*destination, err = c.verifyDocument(attached, o.epochChains)
			o.verificationErr = errors.Join(o.verificationErr, err)
		}
	}
	if len(body.Events)+len(body.Resolutions)+len(body.LateDissents)+len(body.Finalizations) > 0 {
		slices.SortStableFunc(o.entries, func(a, b *entry) int { return cmp.Compare(a.index, b.index) })
	}
	o.status = body.committeeStatus
	if o.Kind != kindAudit {
		o.Body = nil
	}
}

// checkOperations checks operations on which verifyResponse has been called.
func (c *checker) checkOperations(operations []*operation) *report {
	slices.SortStableFunc(operations, func(a, b *operation) int { return cmp.Compare(a.End, b.End) })
	c.operations = slices.DeleteFunc(operations, c.isOtherCommitteeOperation)
	c.voidLostResponses()
	c.indexOperations()
	c.buildLog()
	c.checkFeeds()
	c.checkDecisions()
	c.checkMembership()
	c.indexErasures()
	c.checkErasedReads()
	c.checkResolutions()
	c.checkReviews()
	c.checkHolds()
	c.checkFinalizations()
	c.checkPayments()
	c.checkPaymentPages()
	c.checkArchive()
	c.checkEvictedAudits()
	c.checkWaitingList()
	c.checkQueueCauses()
	c.checkQueue()
	c.checkTimes()
	c.checkSubmissions()
	c.checkOrder()
	c.checkGatewayOrder()
	c.checkBatches()
	c.checkReads()
	c.checkExclusions()
	c.checkAudits()
	c.checkErrors()
	c.checkLiveness()
	c.checkArchiveOutages()
	c.checkRefusals()
	c.checkHealth()
	c.checkRevocation()
	c.countAdjusterWork()
	return c.report
}

func (c *checker) indexOperations() {
	for _, o := range c.operations {
		c.counts[fmt.Sprintf("operation %s %d %s", o.Kind, o.Status, o.code)]++
		if o.Kind == kindAdmin && o.Status == http.StatusOK {
			c.counts["admin command "+o.Purpose]++
		}
		switch o.Kind {
		case kindSubmit:
			c.submissions = append(c.submissions, o)
		case kindBatch:
			c.submissions = append(c.submissions, expandBatch(o)...)
		}
	}
	for _, o := range c.submissions {
		c.counts["submission "+o.Purpose]++
		claimDigest := o.Claim.computeDigest()
		sent := c.contents[claimDigest]
		if sent == nil {
			sent = &content{claim: o.Claim, gateway: o.Gateway, predecessorID: o.PredecessorID, firstStart: never, acceptedStart: never, admissionTime: never}
			c.contents[claimDigest] = sent
			c.contentsByID[o.ClaimID] = append(c.contentsByID[o.ClaimID], sent)
		}
		sent.firstStart, sent.lastEnd = min(sent.firstStart, o.Start), max(sent.lastEnd, o.End)
		sent.lastUploadEnd = max(sent.lastUploadEnd, cmp.Or(o.UploadEnd, never))
		if o.PredecessorID != sent.predecessorID {
			sent.predecessorID = ""
		}
		sent.hasSeveralGateways = sent.hasSeveralGateways || o.Gateway != sent.gateway
		sent.mayTakeEffect = sent.mayTakeEffect || o.Status < http.StatusBadRequest || o.Status >= http.StatusInternalServerError
		if o.Status != http.StatusTooManyRequests {
			sent.acceptedStart = min(sent.acceptedStart, o.Start)
		}
		switch o.Status {
		case 0:
			sent.lastEnd = never
		case http.StatusOK, http.StatusAccepted:
			sent.admissionTime = min(sent.admissionTime, o.End)
		case http.StatusBadRequest, http.StatusConflict, http.StatusGone:
			sent.isRefused = true
		}
		sent.isAbandoned = sent.isAbandoned || o.IsAbandoned && o.isRetryable()
	}
}

func (c *checker) checkErrors() {
	const readTimeout = 10 * time.Second
	for _, o := range c.operations {
		expectedStatuses := []int{http.StatusOK, http.StatusTooManyRequests, http.StatusServiceUnavailable}
		switch o.Kind {
		case kindReadiness, kindAdmin, kindEviction, kindArchivedCheckpoint, kindArchivedBundle, kindArchivedIndex:
			continue
		case kindSecondToken:
			expectedStatuses = append(expectedStatuses, http.StatusUnauthorized)
		case kindInvalid:
			expectedStatuses = []int{o.ExpectedStatus}
			// A gateway accepts no token without a recent quorum read of the revocations.
			if !o.OmitsToken && o.isAffectedBy(c.outages) {
				expectedStatuses = append(expectedStatuses, http.StatusServiceUnavailable)
			}
		case kindSubmit:
			expectedStatuses = append(expectedStatuses, http.StatusAccepted, http.StatusConflict)
		case kindReview:
			expectedStatuses = append(expectedStatuses, http.StatusConflict, http.StatusNotFound)
		case kindBatch:
			expectedStatuses = append(expectedStatuses, http.StatusConflict)
		case kindResolve:
			expectedStatuses = append(expectedStatuses, http.StatusConflict, http.StatusUnprocessableEntity)
		case kindGet, kindLatest, kindHistory, kindAudit:
			expectedStatuses = append(expectedStatuses, http.StatusAccepted, http.StatusNotFound)
			c.assertTrue(promiseReadTimeout, o.End-o.Start <= readTimeout, "%v took %v", o, o.End-o.Start)
		}
		if o.Kind == kindTransfers || o.isVoid || c.isRefusedForErasure(o) || o.code == "unknown_route" && o.Start < c.upgradeTime ||
			o.code == codeInvalidCursor && o.hasVoidCursor {
			continue
		}
		if o.Status == 0 && slices.ContainsFunc(c.gatewayOutages[o.Gateway], func(outage interval) bool { return outage.contains(o.End) }) {
			continue
		}
		c.assertTrue(promiseErrors, slices.Contains(expectedStatuses, o.Status) && (o.Status < http.StatusBadRequest || o.code != "") &&
			(!o.isRetryable() || o.RetryAfter != ""), "%v: unexpected status, or no code or Retry-After: %s", o, o.Error)
	}
}
