package report

import (
	"context"
	"fmt"
	"hash/fnv"
	"log/slog"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

var startTime = time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)

// fakeSource is a cluster whose logs a test writes.
type fakeSource struct {
	mutex sync.Mutex
	logs  [][]record.Entry
	// generation is part of each cursor, so raising it voids them.
	generation int
	// feedErr, if set, fails each read of the feed.
	feedErr      error
	familyErr    error
	compareCount int
}

func newFakeSource(committeeCount int) *fakeSource {
	return &fakeSource{logs: make([][]record.Entry, committeeCount)}
}

func openIndex(t testing.TB, directory string, source Source) *Index {
	index := Open(directory, source, slog.New(slog.DiscardHandler))
	t.Cleanup(index.Close)
	return index
}

func (s *fakeSource) GetCommitteeCount() int { return len(s.logs) }
func (s *fakeSource) IsSimulated() bool      { return false }

func (s *fakeSource) FindCommittee(claimID string) int {
	digest := fnv.New32a()
	digest.Write([]byte(claim.GetOriginalID(claimID)))
	return int(digest.Sum32()) % len(s.logs)
}

// appendEntry appends entry to the committee of claimID.
func (s *fakeSource) appendEntry(claimID string, entry record.Entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	log := &s.logs[s.FindCommittee(claimID)]
	*log = append(*log, entry)
}

func (s *fakeSource) modify(edit func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	edit()
}

func (s *fakeSource) GetTailCursor(context.Context, uint64) (string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cursor := fmt.Sprint("v2.", s.generation)
	for _, log := range s.logs {
		cursor += fmt.Sprint(".", len(log))
	}
	return cursor, nil
}

func addToPage(page *client.Page, entry record.Entry, logIndex int) {
	certificate := verify.Certificate{Index: uint64(logIndex), Record: record.Encode(entry)}
	if entry.Decision != nil {
		page.Results = append(page.Results, verify.Result{Decision: *entry.Decision, Certificate: certificate})
	} else {
		page.Events = append(page.Events, verify.Event{Record: entry, Certificate: certificate})
	}
}

// ReadFeed returns short pages, so that the records of one history span several.
func (s *fakeSource) ReadFeed(_ context.Context, cursor string, _ int) (client.Page, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	page, fields := client.Page{Cursor: fmt.Sprint("v2.", s.generation)}, strings.Split(cursor, ".")
	if cursor != "" && !strings.HasPrefix(cursor, page.Cursor+".") {
		return page, client.ErrInvalidCursor
	}
	for committee, log := range s.logs {
		position := 0
		if cursor != "" {
			position, _ = strconv.Atoi(fields[2+committee])
		}
		for end := min(position+97, len(log)); position < end; position++ {
			addToPage(&page, log[position], position)
		}
		page.Cursor += fmt.Sprint(".", position)
	}
	return page, s.feedErr
}

// CompareFamilies reports that family "exact" gives every review's answer, and that "generous" pays 100 cents more.
func (s *fakeSource) CompareFamilies(_ context.Context, _ string, answer record.ReviewAnswer) ([]client.FamilyAnswer, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.compareCount++; s.familyErr != nil {
		return nil, s.familyErr
	}
	return []client.FamilyAnswer{{Family: "exact", PayoutCents: answer.PayoutCents, Agrees: true}, {Family: "generous", PayoutCents: answer.PayoutCents + 100}}, nil
}

func newCommit(claimID string, instant time.Time, payoutCents int64) *claim.Decision {
	return &claim.Decision{
		ClaimID: claimID, Attempt: 1, Sequence: 1, Outcome: claim.SemanticCommit, Verdict: claim.Approve, PayoutCents: &payoutCents, Time: instant,
		Terms: claim.Summary{ClaimedCents: 2 * payoutCents, Coverage: claim.Coverage{Type: "auto"}},
	}
}

func (s *fakeSource) appendDecision(decided *claim.Decision) {
	s.appendEntry(decided.ClaimID, record.Entry{Kind: record.KindDecision, Decision: decided})
}

// listAllClaims follows the cursor in pages of limit.
func listAllClaims(t testing.TB, index *Index, filter Filter, limit int) (claims []Claim) {
	for page := (ClaimPage{}); !page.Complete; {
		var err error
		page, err = index.ListClaims(t.Context(), filter, page.Cursor, limit)
		require.NoError(t, err)
		require.LessOrEqual(t, len(page.Claims), limit)
		claims = append(claims, page.Claims...)
	}
	return claims
}

func listClaimIDs(claims []Claim) (claimIDs []string) {
	for _, listed := range claims {
		claimIDs = append(claimIDs, listed.ClaimID)
	}
	return claimIDs
}
