package main

import (
	"context"
	"fmt"
)

// startErasure erases the history of a hot or a random claim, and then reads it and submits to it. Before every third erasure it
// adds a legal hold, which must prevent that. It does nothing while the previous erasure is running.
func (w *workload) startErasure(ctx context.Context) {
	target := w.claims[w.random.IntN(len(w.claims))]
	if w.random.IntN(2) == 0 {
		target = w.claims[max(0, len(w.claims)-1-w.random.IntN(300))]
	}
	originalID, hasLegalHold := getOriginalID(target.ID), w.random.IntN(3) == 0
	amendment := target
	amendment.ID = fmt.Sprintf("%s~erasure-%d", originalID, len(w.claims))
	racing, later := w.planSubmission(amendment, "racing_erasure"), w.planSubmission(amendment, "after_erasure")
	later.claim.ID += "-later"
	isRacing, repeated := w.random.IntN(3) == 0, w.planSubmission(target, "after_erasure")
	if !w.isErasing.CompareAndSwap(false, true) {
		return
	}
	w.requests.Go(func() {
		defer w.isErasing.Store(false)
		if hasLegalHold {
			w.runAdminCommand("add-legal-hold", originalID)
			w.runAdminCommand("erase-history", originalID)
			w.runAdminCommand("remove-legal-hold", originalID)
		}
		if isRacing {
			w.requests.Go(func() { w.decideClaim(ctx, racing) })
		}
		if w.runAdminCommand("erase-history", originalID).Error != "" {
			return
		}
		for gateway := range w.client.urls {
			for _, kind := range []string{kindAudit, kindHistory, kindGet} {
				w.startRequest(ctx, createRead(kind, target.ID, gateway))
			}
		}
		w.requests.Go(func() { w.decideClaim(ctx, later) })
		w.requests.Go(func() { w.decideClaim(ctx, repeated) })
	})
}
