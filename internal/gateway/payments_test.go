package gateway_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

// payer follows the recipe of docs/reference/api.md. Its fields are its database, which survives a kill.
type payer struct {
	cursor               string
	owedCents, paidCents map[string]int64
	transferCount        int
}

// runUntilKilled asks isKilled before each write, and reports whether it has settled the whole log.
func (p *payer) runUntilKilled(f *fixture, isKilled func() bool) bool {
	for isComplete := false; !isComplete; {
		page, err := f.api.ReadPayments(f.t.Context(), p.cursor, 7, 0)
		require.NoError(f.t, err)
		for _, payment := range page.Payments {
			if isKilled() {
				return false
			}
			p.owedCents[payment.ClaimID] = payment.OwedCents
		}
		if isKilled() {
			return false
		}
		p.cursor, isComplete = page.Cursor, page.Complete
	}
	for claimID, owedCents := range p.owedCents {
		if difference := owedCents - p.paidCents[claimID]; difference != 0 {
			if isKilled() {
				return false
			}
			p.paidCents[claimID] += difference
			p.transferCount++
		}
	}
	return true
}

// writeRandomHistory submits an original and amendments with random outcomes, and resolves some of
// them. It returns what is then owed, which it tracks without the product's definition.
func writeRandomHistory(ctx context.Context, c *client.Client, originalID string, random *rand.Rand) (owedCents int64, err error) {
	var hasDissent, hasResolution bool
	for index := range 1 + random.IntN(4) {
		claimID, cents := originalID, 1000*(1+random.Int64N(3))
		if index > 0 {
			claimID = fmt.Sprint(originalID, "~", index)
		}
		step := []struct {
			narrative       string
			expectedOutcome claim.Outcome
			owedCents       int64
		}{
			{fmt.Sprint(payNarrativePrefix, cents), claim.SemanticCommit, cents},
			{fmt.Sprint(payNarrativePrefix, 2*cents), claim.SemanticCommit, 2 * cents},
			{denyNarrative, claim.SemanticCommit, 0},
			{denyVerdictNarrative, claim.VerdictCommit, 0},
			{approveVerdictNarrative, claim.VerdictCommit, owedCents},
			{abortNarrative, claim.Abort, owedCents},
		}[random.IntN(6)]
		result, err := c.Decide(ctx, newClaim(claimID, 1, step.narrative))
		if err != nil {
			return 0, err
		}
		decision := result.Decision
		if decision.Outcome != step.expectedOutcome {
			return 0, fmt.Errorf("%s with narrative %q ended in %s", claimID, step.narrative, decision.Outcome)
		}
		isHeld := decision.IsCommit() && (hasDissent || step.owedCents < owedCents || hasResolution && step.owedCents != owedCents)
		if isHeld != (decision.Hold != "") {
			return 0, fmt.Errorf("%s with narrative %q has the hold %q", claimID, step.narrative, decision.Hold)
		} else if !isHeld {
			owedCents = step.owedCents
		}
		hasDissent = hasDissent || isHeld || step.narrative == approveVerdictNarrative
		if !hasDissent && decision.IsCommit() || random.IntN(2) == 0 {
			continue
		}
		request := record.ResolutionRequest{ClaimID: claimID, ExpectedSequence: decision.Sequence, Action: record.KeepTotal}
		switch choice := random.IntN(3); {
		case choice == 0 && isHeld && step.narrative != approveVerdictNarrative:
			request.Action, owedCents = record.AcceptDecision, step.owedCents
		case choice < 2:
			request, owedCents = newApproval(claimID, decision.Sequence, cents), cents
			request.AllowDecrease = true
		}
		if _, err := c.Resolve(ctx, request, nil); err != nil {
			return 0, err
		}
		hasDissent, hasResolution = false, true
	}
	return owedCents, nil
}

func TestPayerThatIsKilledAtRandomPaysWhatEveryHistoryIsOwed(t *testing.T) {
	const historyCount = 60
	f := newFixture(t, testcluster.Options{IsReal: true})
	writer, expectedCents := f.NewClient(), make([]int64, historyCount)
	writers, writing := errgroup.WithContext(t.Context())
	for index := range historyCount {
		writers.Go(func() (err error) {
			expectedCents[index], err = writeRandomHistory(writing, writer, fmt.Sprint("H", index), rand.New(rand.NewPCG(1, uint64(index))))
			return err
		})
	}
	go writers.Wait() //nolint:errcheck // This call only ends writing. The one below reports the error.

	random, killCount := rand.New(rand.NewPCG(2, 0)), 0
	isKilled := func() bool { return random.IntN(10) == 0 }
	p := &payer{owedCents: map[string]int64{}, paidCents: map[string]int64{}}
	settleLog := func() {
		for !p.runUntilKilled(f, isKilled) {
			killCount++
		}
	}
	for writer.WaitFeed(writing, p.cursor) == nil {
		settleLog()
	}
	require.NoError(t, writers.Wait())
	for index, expected := range expectedCents {
		latest, err := f.api.GetLatestState(t.Context(), fmt.Sprint("H", index))
		require.NoError(t, err)
		history, err := writer.GetFullHistory(t.Context(), fmt.Sprint("H", index))
		require.NoError(t, err)
		require.Equal(t, []int64{expected, expected}, []int64{latest.OwedCents, history.OwedCents}, "history %d", index)
	}
	settleLog()
	for index, expected := range expectedCents {
		require.Equal(t, expected, p.paidCents[fmt.Sprint("H", index)], "history %d", index)
	}
	require.Greater(t, killCount, 5)

	transferCount := p.transferCount
	p.cursor = ""
	settleLog()
	require.Equal(t, transferCount, p.transferCount, "a replay of the whole log must transfer nothing")

	// Pages of one record make the client look up every previous amount, and one page makes it look up none.
	for _, limit := range []int{1, 2000} {
		owedCents := map[string]int64{}
		for cursor, isAtEnd := "", false; !isAtEnd; {
			page, err := writer.ReadPayments(t.Context(), cursor, limit)
			require.NoError(t, err)
			for _, payment := range page.Payments {
				require.Equal(t, owedCents[payment.ClaimID], payment.PreviousOwedCents)
				require.NotEqual(t, payment.PreviousOwedCents, payment.OwedCents)
				owedCents[payment.ClaimID] = payment.OwedCents
			}
			cursor, isAtEnd = page.Cursor, page.Cursor == cursor
		}
		require.Equal(t, p.owedCents, owedCents)
	}
	f.requireVerifiable("/v1/payments")
}
