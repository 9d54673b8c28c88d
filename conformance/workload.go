package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// claimIDPrefix tells the claims of the workload from the health checks of a node.
const claimIDPrefix = "CONF-"

// workload generates open-loop load. Only the goroutine of runLoad uses random, claims
// and originals.
type workload struct {
	client *gatewayClient
	random *rand.Rand
	seed   uint64
	claims []claim
	// originals holds each original claim by its ID.
	originals map[string]claim
	// hasFacts is true if the policy declares the fact currency.
	hasFacts bool
	// burstCount new claims arrive together, at each of burstOffsets from the start of the load.
	burstCount   int
	burstOffsets []time.Duration
	// requests tracks the goroutines of the submissions and reads.
	requests sync.WaitGroup

	// Only the driver sets bucket, runAdminCommand and waitForFaults.
	bucket          *bucketReader
	runAdminCommand func(name string, arguments ...string) *operation
	waitForFaults   func()
	isErasing       atomic.Bool
}

func newWorkload(client *gatewayClient, seed uint64) *workload {
	return &workload{client: client, seed: seed, originals: map[string]claim{}, random: rand.New(rand.NewPCG(seed, 0)), waitForFaults: func() {}}
}

func (w *workload) createClaim(originalID string) claim {
	c := claim{
		ID: fmt.Sprintf("%s%d-%d", claimIDPrefix, w.seed, len(w.claims)), Attempt: 1,
		LossDate:     time.Date(2026, 5, 20+w.random.IntN(390), 0, 0, 0, 0, time.UTC).Format(time.DateOnly),
		ClaimedCents: 20000 + int64(w.random.ExpFloat64()*900000),
		Coverage: coverage{[]string{"auto", "home", "renters"}[w.random.IntN(3)], []int64{1000000, 2500000, 9000000}[w.random.IntN(3)],
			[]int64{0, 50000, 100000}[w.random.IntN(3)], "2026-06-01", "2027-05-31"},
		Narrative: strings.Repeat(fmt.Sprintf("Item \"%x\" <é> was damaged.\n", w.random.Uint64()), 1+w.random.IntN(12)),
	}
	if originalID != "" {
		c.ID = fmt.Sprintf("%s~%d", originalID, len(w.claims))
		// The built-in policy forbids the approval of the remaining tenth.
		if original := w.originals[originalID]; w.random.IntN(10) > 0 {
			c.LossDate, c.Coverage.Type = original.LossDate, original.Coverage.Type
		}
	} else {
		w.originals[c.ID] = c
	}
	if w.hasFacts {
		c.Facts = map[string]string{"currency": "USD"}
		if w.random.IntN(200) == 0 {
			c.Facts["currency"] = "EUR"
		}
	}
	w.claims = append(w.claims, c)
	return c
}

// pickClaim draws a Zipf rank, counted from the oldest claim (hot keys) or the newest (races).
func (w *workload) pickClaim() claim {
	rank := int(rand.NewZipf(w.random, 1.1, 2, uint64(len(w.claims)-1)).Uint64())
	if w.random.IntN(3) > 0 {
		rank = len(w.claims) - 1 - rank
	}
	return w.claims[rank]
}

// submission is a claim with its random choices, which are drawn before its goroutine starts.
type submission struct {
	claim       claim
	purpose     string
	gateway     int
	isAbandoned bool
	// predecessorID is empty unless the request names its predecessor.
	predecessorID string
}

func (w *workload) planSubmission(c claim, purpose string) submission {
	return submission{c, purpose, w.random.IntN(len(w.client.urls)), purpose != "new" && w.random.IntN(4) == 0, ""}
}

func (w *workload) postClaim(ctx context.Context, s submission, wait string) *operation {
	path := "/v1/claims?wait=" + wait
	if s.predecessorID != "" {
		path += "&predecessor=" + s.predecessorID
	}
	return w.client.sendUntilAnswered(ctx, operation{Kind: kindSubmit, Purpose: s.purpose, Gateway: s.gateway,
		Path: path, PredecessorID: s.predecessorID, ClaimID: s.claim.ID, Claim: &s.claim, IsAbandoned: s.isAbandoned})
}

// maxRetryCount lets the last attempt exceed the built-in max_attempts.
const maxRetryCount = 3

// decideClaim waits for the decision, reads it through another gateway, and retries an abort.
func (w *workload) decideClaim(ctx context.Context, s submission) {
	for ctx.Err() == nil {
		response := w.postClaim(ctx, s, "40s")
		if response.Status == http.StatusAccepted {
			continue
		}
		var result struct{ Decision record }
		if response.Status != http.StatusOK || json.Unmarshal(response.Body, &result) != nil {
			return
		}
		if result.Decision.Outcome == abort || s.purpose != "new" || s.claim.ClaimedCents%4 == 0 {
			w.client.sendRequest(ctx, createRead(kindGet, s.claim.ID, response.Gateway+1))
		}
		if s.claim.Attempt > 1 && result.Decision.isCommit() {
			// Only the audit has the ballots of a retry that takes effect at once.
			w.startRequest(ctx, createRead(kindAudit, s.claim.ID, response.Gateway))
		}
		if reviewed := s; result.Decision.RulesVersion >= 5 && s.claim.ClaimedCents%7 == 0 {
			w.requests.Go(func() { w.reviewCommit(ctx, reviewed) })
		}
		switch remainder := s.claim.ClaimedCents % 4; {
		case result.Decision.Hold != awaitingBallots || remainder == 0:
			w.startResolutionRace(ctx, s.claim, &result.Decision)
		case remainder == 1:
			w.resolveAfterFinalization(ctx, s, &result.Decision)
		}
		if result.Decision.Outcome != abort || s.claim.Attempt > maxRetryCount {
			return
		}
		s.claim.Attempt++
		s.purpose = "retry"
	}
}

func (w *workload) startSubmission(ctx context.Context, c claim, purpose string) {
	s := w.planSubmission(c, purpose)
	w.requests.Go(func() { w.decideClaim(ctx, s) })
}

// startPipeline submits an original and two amendments, each as soon as the previous is admitted.
func (w *workload) startPipeline(ctx context.Context) {
	steps := []submission{w.planSubmission(w.createClaim(""), "pipelined")}
	for range 2 {
		steps = append(steps, w.planSubmission(w.createClaim(steps[0].claim.ID), "pipelined"))
	}
	w.requests.Go(func() {
		for _, s := range steps {
			if w.postClaim(ctx, s, "0s").Status < http.StatusBadRequest {
				w.requests.Go(func() { w.decideClaim(ctx, s) })
			}
		}
	})
}

// startBatch submits one amendment and, concurrently, a batch of three more whose IDs no other request
// uses. Every second batch has a content conflict before its last amendment. A further batch then has
// a conflict and a duplicate between two new amendments.
func (w *workload) startBatch(ctx context.Context) {
	template := w.createClaim(getOriginalID(w.pickClaim().ID))
	w.startSubmission(ctx, template, "amendment")
	request := operation{Kind: kindBatch, Gateway: w.random.IntN(len(w.client.urls)), Path: "/v1/amendments", ClaimID: template.ID}
	for index := range 3 {
		amendment := template
		amendment.ID = fmt.Sprintf("%s-%d", template.ID, index)
		request.Batch = append(request.Batch, amendment)
	}
	if w.random.IntN(2) == 0 {
		conflicting := request.Batch[0]
		conflicting.ClaimedCents++
		request.Batch = slices.Insert(request.Batch, 2, conflicting)
	}
	repeating := request
	repeating.Purpose, repeating.Batch = purposeRepeatingBatch, []claim{template, request.Batch[0], request.Batch[1], template}
	repeating.Batch[0].ID += "-3"
	repeating.Batch[1].ClaimedCents++
	repeating.Batch[3].ID += "-4"
	w.requests.Go(func() {
		if w.postBatch(ctx, request).AdmittedCount >= 2 {
			w.postBatch(ctx, repeating)
		}
	})
}

// postBatch repeats a batch until none of its claims has an unknown outcome.
func (w *workload) postBatch(ctx context.Context, request operation) batchResult {
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		var result batchResult
		if json.Unmarshal(w.client.sendUntilAnswered(ctx, request).Body, &result) != nil || result.Problem.Status < http.StatusTooManyRequests {
			return result
		}
	}
	return batchResult{}
}

// startOverlappingAmendments sends an original and three amendments to one gateway, without waiting for any response.
func (w *workload) startOverlappingAmendments(ctx context.Context) {
	original := w.planSubmission(w.createClaim(""), "overlapping")
	w.requests.Go(func() { w.decideClaim(ctx, original) })
	for index := range time.Duration(3) {
		s := w.planSubmission(w.createClaim(original.claim.ID), "overlapping")
		s.gateway = original.gateway
		w.requests.Go(func() {
			time.Sleep((index + 1) * maxArrivalDelay * 3 / 2)
			w.decideClaim(ctx, s)
		})
	}
}

// startNamedAmendments sends an original and three amendments at once to random gateways. Each names the one before it.
func (w *workload) startNamedAmendments(ctx context.Context) {
	original := w.createClaim("")
	w.startSubmission(ctx, original, "named")
	// No other request uses these IDs, so none can admit them without the predecessor.
	amendment := original
	for index := range 3 {
		predecessorID := amendment.ID
		amendment.ID = fmt.Sprintf("%s~named-%d", original.ID, index)
		s := w.planSubmission(amendment, "named")
		s.predecessorID = predecessorID
		w.requests.Go(func() { w.decideClaim(ctx, s) })
	}
}

func (w *workload) startArrival(ctx context.Context) {
	switch percentile := w.random.IntN(100); {
	case percentile < 82 || len(w.claims) == 0:
		w.startSubmission(ctx, w.createClaim(""), "new")
	case percentile < 83:
		w.startNamedAmendments(ctx)
	case percentile < 84:
		w.startBatch(ctx)
	case percentile < 87:
		w.startSubmission(ctx, w.pickClaim(), "duplicate")
	case percentile < 89:
		conflicting := w.pickClaim()
		conflicting.ClaimedCents++
		w.startSubmission(ctx, conflicting, "conflict")
	case percentile < 90:
		early := w.pickClaim()
		early.Attempt = 2
		w.startSubmission(ctx, early, "early_attempt")
	case percentile < 94:
		w.startSubmission(ctx, w.createClaim(getOriginalID(w.pickClaim().ID)), "amendment")
	case percentile < 96:
		originalID := getOriginalID(w.pickClaim().ID)
		for gateway := range 2 {
			s := w.planSubmission(w.createClaim(originalID), "concurrent_amendment")
			s.gateway = gateway
			w.requests.Go(func() { w.decideClaim(ctx, s) })
		}
	case percentile < 97:
		original := w.createClaim("")
		w.startSubmission(ctx, original, "concurrent_conflict")
		original.ClaimedCents++
		w.startSubmission(ctx, original, "concurrent_conflict")
	case percentile < 98:
		w.startOverlappingAmendments(ctx)
	default:
		w.startPipeline(ctx)
	}
}

func createRead(kind, claimID string, gateway int) operation {
	if kind == kindLatest || kind == kindHistory {
		claimID = getOriginalID(claimID)
	}
	path := "/v1/claims/" + claimID
	if kind != kindGet {
		path += "/" + kind
	}
	return operation{Kind: kind, ClaimID: claimID, Gateway: gateway, Path: path}
}

func (w *workload) startRequest(ctx context.Context, request operation) {
	w.requests.Go(func() { w.client.sendRequest(ctx, request) })
}

func (w *workload) startRead(ctx context.Context) {
	kind := kindGet
	switch percentile := w.random.IntN(100); {
	case percentile < 3:
		kind = kindHistory
	case percentile < 50:
		kind = kindLatest
	}
	w.startRequest(ctx, createRead(kind, w.pickClaim().ID, w.random.IntN(len(w.client.urls))))
}

// startPeriodicRequests sends the requests whose rate does not depend on the load.
func (w *workload) startPeriodicRequests(ctx context.Context, tick int) {
	for range 2 {
		w.startRequest(ctx, createRead(kindAudit, w.claims[w.random.IntN(len(w.claims))].ID, tick))
	}
	w.startRequest(ctx, operation{Kind: kindStatus, Gateway: tick, Path: "/v1/status"})
	for gateway := range w.client.urls {
		w.startRequest(ctx, operation{Kind: kindReadiness, Gateway: gateway, Path: "/readyz"})
		if w.client.secondToken != "" {
			w.startRequest(ctx, operation{Kind: kindSecondToken, Gateway: gateway, Path: "/v1/token"})
		}
	}
	w.startRequest(ctx, operation{Kind: kindEvidence, Gateway: tick, Path: "/v1/evidence"})
	w.startRequest(ctx, operation{Kind: kindQueue, Gateway: tick, Path: "/v1/queue?limit=20"})
	w.startRequest(ctx, operation{Kind: kindWaiting, Gateway: tick, Path: "/v1/waiting?limit=20"})
	if w.runAdminCommand != nil && tick%8 == 7 {
		w.startErasure(ctx)
	}
	const validClaim = `{"claim_id":"INVALID","loss_date":"2027-01-03","claimed_cents":5,"narrative":"x","coverage":{"type":"auto",` +
		`"limit_cents":9,"deductible_cents":0,"effective_from":"2026-06-01","effective_to":"2027-05-31"}}`
	requests := []operation{
		{RawRequest: validClaim, OmitsToken: true, ExpectedStatus: http.StatusUnauthorized},
		{RawRequest: strings.Replace(validClaim, `"x"`, `"x","narrative":"y"`, 1), ExpectedStatus: http.StatusBadRequest},
		{RawRequest: strings.Replace(validClaim, "01-03", "02-30", 1), ExpectedStatus: http.StatusBadRequest},
		{RawRequest: strings.Replace(validClaim, ":5", ":-5", 1), ExpectedStatus: http.StatusBadRequest},
		{RawRequest: strings.Replace(validClaim, "loss_date", "Loss_Date", 1), ExpectedStatus: http.StatusBadRequest},
		{RawRequest: strings.Replace(validClaim, `"x"`, `"`+strings.Repeat("x", 65536)+`"`, 1), ExpectedStatus: http.StatusRequestEntityTooLarge},
	}
	request := requests[tick%len(requests)]
	request.Kind, request.Path = kindInvalid, "/v1/claims"
	w.startRequest(ctx, request)
}

// runLoad sends Poisson arrivals for duration, waits up to drainTimeout for their decisions, and
// then reads the log and a sample of the claims again.
func (w *workload) runLoad(rate float64, duration, drainTimeout time.Duration) {
	var followers sync.WaitGroup
	var isDrained atomic.Bool
	followerContext, cancelFollowers := context.WithTimeout(context.Background(), duration+2*drainTimeout)
	defer cancelFollowers()
	followers.Go(func() { w.client.followFeed(followerContext, kindFeed, "limit=2000", isDrained.Load) })
	followers.Go(func() {
		w.client.followFeed(followerContext, kindFilteredFeed, "limit=500&outcome="+semanticCommit, isDrained.Load)
	})
	followers.Go(func() { w.runPayer(followerContext, isDrained.Load) })

	loadContext, cancelLoad := context.WithTimeout(context.Background(), duration+drainTimeout)
	defer cancelLoad()
	tick := 0
	for offset := time.Duration(0); offset < duration; offset += time.Duration(w.random.ExpFloat64() / rate * float64(time.Second)) {
		time.Sleep(time.Until(w.client.startTime.Add(offset)))
		w.startArrival(loadContext)
		w.startRead(loadContext)
		for ; len(w.burstOffsets) > 0 && offset >= w.burstOffsets[0]; w.burstOffsets = w.burstOffsets[1:] {
			for range w.burstCount {
				w.startSubmission(loadContext, w.createClaim(""), "burst")
			}
		}
		if offset > time.Duration(tick)*time.Second {
			w.startPeriodicRequests(loadContext, tick)
			tick++
		}
	}
	w.requests.Wait()
	w.waitForFaults()
	// A gateway learns of another gateway's records from notifications, which are 200 ms apart.
	time.Sleep(time.Second)
	isDrained.Store(true)

	finalContext, cancelFinal := context.WithTimeout(context.Background(), drainTimeout)
	defer cancelFinal()
	followers.Go(func() { w.client.followFeed(finalContext, kindFinalFeed, "limit=2000", isDrained.Load) })
	w.readFinalState(finalContext)
	w.readFinalList(finalContext, kindQueue)
	w.readFinalList(finalContext, kindWaiting)
	w.client.sendUntilAnswered(finalContext, operation{Kind: kindStatus, IsFinal: true, Path: "/v1/status"})
	followers.Wait()
	if w.bucket != nil {
		time.Sleep(recoveryTimeout)
		w.bucket.recordLog(context.Background())
	}
}

// readFinalState reads and audits a sample of the claims. With the default drain timeout of 60 s,
// workerCount allows a mean of 1.2 s per claim, so a higher count would hide slow audits.
func (w *workload) readFinalState(ctx context.Context) {
	const workerCount, sampleSize = 8, 400
	for worker := range workerCount {
		w.requests.Go(func() {
			for sample := worker; sample < sampleSize; sample += workerCount {
				for _, kind := range []string{kindGet, kindLatest, kindAudit} {
					request := createRead(kind, w.claims[sample*len(w.claims)/sampleSize].ID, sample)
					request.IsFinal = true
					w.client.sendUntilAnswered(ctx, request)
				}
			}
		})
	}
	w.requests.Wait()
}
