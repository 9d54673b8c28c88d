package report

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const (
	minuteMilliseconds = 60_000
	dayMilliseconds    = 24 * 60 * minuteMilliseconds
)

// The counters of a minute. The last two count by the time of the commit, and the others by that of their record.
const (
	decisionCounter = iota
	increaseCounter
	increaseCentsCounter
	decreaseCounter
	decreaseCentsCounter
	commitCounter
	reviewCounter
	minuteCounterCount
)

// The counters of a history. The last two are 0 unless a commit has set the total.
const (
	totalCentsCounter = iota
	commitMillisecondsCounter
	// commitEndCounter is 1 more than the log index of the commit.
	commitEndCounter
	historyCounterCount
)

// pageWriter turns one page of the feed into one batch.
type pageWriter struct {
	source Source
	batch  *pebble.Batch
	// increments holds, by key, what the page adds to each row of counters.
	increments map[string]counters
	// effectiveCommit is the commit that the current record has put into effect, or nil.
	effectiveCommit *rowID
	// paymentCents is the change of the total by the current record, or nil if it sets none.
	paymentCents *int64
}

// applyPage stores the rows of page together with its cursor, and returns the time of its last record.
func applyPage(opened *store, source Source, page client.Page) (newestTime time.Time, err error) {
	w := &pageWriter{source: source, batch: opened.database.NewIndexedBatch(), increments: map[string]counters{}}
	defer w.batch.Close()
	events := slices.Grow(slices.Clone(page.Events), len(page.Results))
	for index := range page.Results {
		result := &page.Results[index]
		events = append(events, verify.Event{Record: record.Entry{Kind: record.KindDecision, Decision: &result.Decision}, Certificate: result.Certificate})
	}
	slices.SortFunc(events, func(left, right verify.Event) int {
		return cmp.Compare(left.Certificate.Index, right.Certificate.Index)
	})
	for index := range events {
		if err := w.applyRecord(events[index].Record, &events[index].Certificate); err != nil {
			return newestTime, fmt.Errorf("index record %d: %w", events[index].Certificate.Index, err)
		}
		newestTime = events[index].Record.GetTime()
	}
	for key, sums := range w.increments {
		stored, err := readValue(w.batch, []byte(key))
		if err != nil {
			return newestTime, err
		}
		sums.addEncoded(stored)
		w.setRow([]byte(key), sums.encode())
	}
	w.setRow(cursorKey, []byte(page.Cursor))
	if err := w.batch.Commit(pebble.NoSync); err != nil {
		return newestTime, err
	}
	opened.cursor = page.Cursor
	return newestTime, nil
}

// setRow cannot fail, because a batch is in memory and a page is far below its size limit.
func (w *pageWriter) setRow(key, value []byte) { _ = w.batch.Set(key, value, nil) }

func (w *pageWriter) getIncrements(key []byte, counterCount int) counters {
	if w.increments[string(key)] == nil {
		w.increments[string(key)] = make(counters, counterCount)
	}
	return w.increments[string(key)]
}

func (w *pageWriter) getMinuteIncrements(instant time.Time) counters {
	return w.getIncrements(buildKey(prefixMinute, convertTime(instant)/minuteMilliseconds), minuteCounterCount)
}

func (w *pageWriter) applyRecord(entry record.Entry, certificate *verify.Certificate) error {
	previous, err := w.readPreviousTotal(entry)
	if err != nil {
		return err
	}
	w.effectiveCommit, w.paymentCents = nil, nil
	if cents, isSet := entry.GetAwardedCents(); isSet {
		w.paymentCents = new(cents - previous[totalCentsCounter])
	}
	switch {
	case entry.Decision != nil:
		err = w.applyDecision(entry.Decision, certificate)
	case entry.Finalization != nil:
		err = w.applyFinalization(entry.Finalization, entry.Time)
	case entry.Resolution != nil:
		err = w.applyResolution(entry, certificate.Index)
	case entry.Review != nil:
		err = w.applyReview(entry.Review)
	case entry.Usage != nil:
		w.applyUsage(entry.Usage)
	case entry.Admin != nil && entry.Admin.Applied:
		w.applyAdminCommand(&entry.Admin.Command)
	}
	if err != nil || w.paymentCents == nil {
		return err
	}
	return w.applyTotal(entry, previous)
}

func buildTotalKey(claimID string) []byte {
	return append([]byte{prefixTotal}, claim.GetOriginalID(claimID)...)
}

// readPreviousTotal returns the counters of the history whose total entry sets, or nil if it sets none.
func (w *pageWriter) readPreviousTotal(entry record.Entry) (counters, error) {
	if _, isSet := entry.GetAwardedCents(); !isSet {
		return nil, nil
	}
	claimID, sequence, _ := entry.GetHistoryPosition()
	previous := make(counters, historyCounterCount)
	if sequence <= 1 {
		return previous, nil
	}
	stored, err := readValue(w.batch, buildTotalKey(claimID))
	previous.addEncoded(stored)
	return previous, err
}

// applyTotal counts a change of the total of a history, which is an item of the payments feed.
func (w *pageWriter) applyTotal(entry record.Entry, previous counters) error {
	claimID, _, _ := entry.GetHistoryPosition()
	key, cents := buildTotalKey(claimID), previous[totalCentsCounter]+*w.paymentCents
	switch change, sums := *w.paymentCents, w.getMinuteIncrements(entry.GetTime()); {
	case change > 0:
		sums[increaseCounter]++
		sums[increaseCentsCounter] += change
	case change < 0:
		sums[decreaseCounter]++
		sums[decreaseCentsCounter] -= change
	}
	if w.effectiveCommit == nil {
		w.setRow(key, counters{cents, 0, 0}.encode())
		return nil
	}
	w.setRow(key, counters{cents, int64(w.effectiveCommit.getMilliseconds()), int64(w.effectiveCommit.getLogIndex() + 1)}.encode())
	if previous[commitEndCounter] == 0 {
		return nil
	}
	replaced, err := readClaimRow(w.batch, newRowID(w.source.FindCommittee(claimID), uint64(previous[commitMillisecondsCounter]), uint64(previous[commitEndCounter]-1)))
	if err != nil {
		return err
	}
	replaced.IsReplaced = true
	return w.writeClaimRow(replaced)
}

func buildOpenKey(claimID string, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append([]byte{prefixOpen}, claim.GetOriginalID(claimID)...), 0), sequence)
}

func (w *pageWriter) applyDecision(decided *claim.Decision, certificate *verify.Certificate) error {
	if decided.Attempt > 1 {
		if err := w.closeOpenRows(decided.ClaimID, FollowedByRetry, func(open *claimRow) bool { return open.ClaimID == decided.ClaimID }); err != nil {
			return err
		}
	}
	w.getMinuteIncrements(decided.Time)[decisionCounter]++
	row := &claimRow{Draw: record.ComputeDraw(certificate.Record), Claim: Claim{
		Time: decided.Time, ClaimID: decided.ClaimID, Attempt: decided.Attempt, AbortReason: decided.AbortReason,
		ClaimedCents: decided.Terms.ClaimedCents, CoverageType: decided.Terms.Coverage.Type, MissingReplicas: decided.ListMissingReplicas(),
		TokenName: decided.Submitter.TokenName, Committee: w.source.FindCommittee(decided.ClaimID), LogIndex: certificate.Index,
	}}
	if id := row.getID(); !w.applyAnswer(row, decided, decided.Time) {
		w.setRow(buildOpenKey(decided.ClaimID, decided.Sequence), id[:])
	}
	return w.writeClaimRow(row)
}

// applyAnswer gives row the answer and the hold that effective has from instant on.
func (w *pageWriter) applyAnswer(row *claimRow, effective *claim.Decision, instant time.Time) (hasTakenEffect bool) {
	row.Outcome, row.Verdict, row.Hold, row.PayoutCents = string(effective.Outcome), effective.Verdict, effective.Hold, nil
	if cents, isSet := effective.GetProposedCents(); isSet {
		row.PayoutCents = &cents
	}
	if _, hasTakenEffect = (record.Entry{Decision: effective}).GetAwardedCents(); hasTakenEffect {
		id := row.getID()
		w.setRow(buildKey(prefixDraw, id.getMilliseconds()/dayMilliseconds, uint64(row.Draw)), id[:])
		w.getMinuteIncrements(row.Time)[commitCounter]++
		row.EffectTime, row.PaymentCents, row.Draw, w.effectiveCommit = instant, w.paymentCents, 0, &id
	}
	return hasTakenEffect
}

func (w *pageWriter) applyFinalization(finalized *record.Finalization, instant time.Time) error {
	key := buildOpenKey(finalized.ClaimID, finalized.DecisionSequence)
	id, err := readValue(w.batch, key)
	if err != nil {
		return err
	} else if id == nil {
		return fmt.Errorf("claim %s has no open commit with sequence %d", finalized.ClaimID, finalized.DecisionSequence)
	}
	row, err := readClaimRow(w.batch, rowID(id))
	if err != nil {
		return err
	}
	if w.applyAnswer(row, new(finalized.ApplyTo(claim.Decision{})), instant) {
		_ = w.batch.Delete(key, nil)
	}
	return w.writeClaimRow(row)
}

func (w *pageWriter) applyResolution(entry record.Entry, logIndex uint64) error {
	resolved := entry.Resolution
	if err := w.closeOpenRows(resolved.ClaimID, FollowedByResolution, func(*claimRow) bool { return true }); err != nil {
		return err
	}
	cents, _ := entry.GetAwardedCents()
	return w.writeClaimRow(&claimRow{Claim: Claim{
		Time: entry.Time, ClaimID: resolved.ClaimID, Outcome: OutcomeResolution, Action: resolved.Action, Verdict: resolved.Verdict,
		PayoutCents: &cents, EffectTime: entry.Time, PaymentCents: w.paymentCents,
		ClaimedCents: resolved.Terms.ClaimedCents, CoverageType: resolved.Terms.Coverage.Type,
		TokenName: resolved.Submitter.TokenName, Committee: w.source.FindCommittee(resolved.ClaimID), LogIndex: logIndex,
	}})
}

// closeOpenRows sets FollowedBy on the decisions of the history of claimID that have not taken effect, and that isFollowed selects.
func (w *pageWriter) closeOpenRows(claimID, followedBy string, isFollowed func(*claimRow) bool) error {
	return scanRows(w.batch, buildOpenKey(claimID, 0), buildOpenKey(claimID, 1<<63), func(key, id []byte) error {
		row, err := readClaimRow(w.batch, rowID(id))
		if err != nil || !isFollowed(row) {
			return err
		}
		row.FollowedBy, row.Draw = followedBy, 0
		_ = w.batch.Delete(key, nil)
		return w.writeClaimRow(row)
	})
}

func (w *pageWriter) applyReview(review *record.Review) error {
	row, err := readClaimRow(w.batch, newRowID(w.source.FindCommittee(review.ClaimID), convertTime(review.DecisionTime), review.DecisionIndex))
	if err != nil {
		return err
	}
	if row.Review, row.ReviewAnswer = ReviewDiffers, review.ReviewAnswer; review.Agrees {
		row.Review = ReviewAgrees
	}
	w.getMinuteIncrements(row.Time)[reviewCounter]++
	return w.writeClaimRow(row)
}

func (w *pageWriter) applyUsage(usage *record.Usage) {
	for _, replica := range usage.Replicas {
		sums := w.getIncrements(append(buildKey(prefixTokens, convertTime(usage.Start)/minuteMilliseconds), replica.Family...), tokenCounterCount)
		sums[ballotCounter] += int64(replica.BallotCount)
		sums[promptTokenCounter] += int64(replica.PromptTokens)
		sums[completionTokenCounter] += int64(replica.CompletionTokens)
	}
}

func (w *pageWriter) applyAdminCommand(command *record.AdminCommand) {
	switch command.Action {
	case record.ActionEraseHistory:
		w.setRow(append([]byte{prefixErased}, command.ClaimID...), []byte{1})
	case record.ActionSetRetention:
		w.setRow(buildKey(prefixHorizon, convertTime(command.Horizon)), nil)
		// The horizon can also drop a claim that was in flight, and only the nodes know which.
		_ = w.batch.DeleteRange([]byte{prefixFamilies}, []byte{prefixFamilies + 1}, nil)
	}
}

func (w *pageWriter) writeClaimRow(row *claimRow) error {
	encoded, err := json.Marshal(row)
	w.setRow(row.getID().buildKey(prefixClaim), encoded)
	w.setRow(row.getID().buildKey(prefixFilter), newFilterRow(&row.Claim).encode())
	return err
}
