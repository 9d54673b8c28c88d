package main

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"time"
)

// transfer is a payment, or the recovery of one, that follows the record Sequence of a history.
type transfer struct {
	ClaimID     string `json:"claim_id"`
	Sequence    int    `json:"sequence"`
	AmountCents int64  `json:"amount_cents"`
}

// payer follows the payment procedure of docs/reference/api.md. Its cursor and totals are its durable state.
type payer struct {
	client *gatewayClient
	// bucket is nil unless the recorder can read the archive.
	bucket     *bucketReader
	random     *rand.Rand
	cursor     string
	owedTotals map[string]transfer
	paidCents  map[string]int64
}

// runPayer runs passes that crash at random steps, and sometimes loses its cursor. It returns after
// one complete pass that began after isFinished returned true.
func (w *workload) runPayer(ctx context.Context, isFinished func() bool) {
	p := &payer{client: w.client, bucket: w.bucket, random: rand.New(rand.NewPCG(w.seed, 1)), owedTotals: map[string]transfer{}, paidCents: map[string]int64{}}
	for passCount := 0; ctx.Err() == nil; passCount++ {
		time.Sleep(500 * time.Millisecond)
		pass := &operation{Version: recordingVersion, Kind: kindTransfers, Start: w.client.readClock(), Purpose: "crashed"}
		isLastPass := isFinished()
		// The losses become rarer as the log grows, so that the payer's traffic is linear in the duration.
		if !isLastPass && p.random.IntN(60+passCount/4) == 0 {
			p.cursor = ""
		}
		if p.readOwedTotals(ctx) && p.payDifferences(pass) {
			pass.Purpose, pass.IsFinal = "complete", isLastPass
		}
		pass.End = w.client.readClock()
		w.client.operations <- pass
		if pass.IsFinal {
			return
		}
	}
}

// readOwedTotals reads to the end of the log. It returns false after an error, or a crash between
// storing a page's totals and storing its cursor.
func (p *payer) readOwedTotals(ctx context.Context) bool {
	for {
		path := "/v1/payments?limit=2000"
		if p.cursor != "" {
			path += "&after=" + p.cursor
		}
		response := p.client.sendUntilAnswered(ctx, operation{Kind: kindPayments, Gateway: p.random.IntN(len(p.client.urls)), Path: path})
		if response.Status == http.StatusBadRequest {
			p.cursor = ""
			clear(p.owedTotals)
		}
		var page responseSummary
		if response.Status != http.StatusOK || json.Unmarshal(response.Body, &page) != nil {
			return false
		}
		if p.bucket != nil {
			p.bucket.recordCheckpoint(ctx, false)
		}
		crashIndex := p.drawCrashIndex(len(page.Payments))
		for index, item := range page.Payments {
			p.owedTotals[item.ClaimID] = transfer{item.ClaimID, item.Sequence, item.OwedCents}
			if index == crashIndex {
				return false
			}
		}
		// Earlier releases have no member complete, and end with an unchanged cursor.
		isComplete := page.Complete || page.Cursor == p.cursor
		if p.cursor = page.Cursor; isComplete {
			return true
		}
	}
}

// payDifferences appends the transfers to pass, and returns false after a crash between two of them.
func (p *payer) payDifferences(pass *operation) bool {
	var differences []transfer
	for claimID, owed := range p.owedTotals {
		if owed.AmountCents != p.paidCents[claimID] {
			differences = append(differences, transfer{claimID, owed.Sequence, owed.AmountCents - p.paidCents[claimID]})
		}
	}
	crashIndex := p.drawCrashIndex(len(differences))
	for index, difference := range differences {
		pass.Transfers = append(pass.Transfers, difference)
		p.paidCents[difference.ClaimID] += difference.AmountCents
		if index == crashIndex {
			return false
		}
	}
	return true
}

// drawCrashIndex returns an index below stepCount with a probability of about 1/8.
func (p *payer) drawCrashIndex(stepCount int) int { return p.random.IntN(8*stepCount + 1) }
