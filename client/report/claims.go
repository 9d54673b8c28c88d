package report

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
)

const (
	// maxScanDuration ends a page that is not full, so that its time does not grow with the period.
	maxScanDuration = 700 * time.Millisecond
	// scanStepRowCount is the number of rows between two readings of the clock.
	scanStepRowCount  = 4096
	claimCursorFormat = "c1"
)

// Filter selects the claims that pass all of its conditions. The zero value selects every claim.
type Filter struct {
	client.Period
	// Each list that is not empty holds alternatives. The first three take values of ListOutcomes, ListHolds and ListReviewResults.
	Outcomes, Holds, Reviews []string
	MissingReplicas          []int
	// The bounds are inclusive. A claim without a payout passes no bound on the payout.
	MinPayoutCents, MaxPayoutCents, MinClaimedCents, MaxClaimedCents *int64
}

// ClaimPage is one step of a list of claims, oldest first.
type ClaimPage struct {
	Claims []Claim `json:"claims"`
	// Cursor resumes the list after this page, with the same filter and on any index of the cluster.
	Cursor string `json:"cursor"`
	// Complete means that no further claim of the certified log passes the filter. Without it, even an empty page has a successor.
	Complete bool `json:"complete"`
	// Simulated marks a cluster of simulated models, on which nothing is owed.
	Simulated bool `json:"simulated,omitzero"`
}

// rowMatcher is a Filter without its period. Each mask has a bit for each accepted value.
type rowMatcher struct {
	outcomeMask, holdMask, reviewMask, missingMask                   uint64
	minPayoutCents, maxPayoutCents, minClaimedCents, maxClaimedCents int64
}

func (f *Filter) compile() (m rowMatcher, err error) {
	buildMask := func(field string, values, allowed []string) (mask uint64) {
		for _, value := range values {
			if index := slices.Index(allowed, value); index >= 0 {
				mask |= 1 << index
			} else {
				err = &claim.FieldError{Field: field, Problem: fmt.Sprintf("%.64q is not one of %q", value, allowed)}
			}
		}
		if len(values) == 0 {
			return math.MaxUint64
		}
		return mask
	}
	m.outcomeMask, m.holdMask = buildMask("outcome", f.Outcomes, ListOutcomes()), buildMask("hold", f.Holds, ListHolds())
	m.reviewMask = buildMask("review", f.Reviews, ListReviewResults())
	for _, replica := range f.MissingReplicas {
		if replica < 0 || replica >= cluster.MaxReplicaCount {
			return m, &claim.FieldError{Field: "missing_replica", Problem: fmt.Sprintf("%d is not an index from 0 to %d", replica, cluster.MaxReplicaCount-1)}
		}
		m.missingMask |= 1 << replica
	}
	convertBounds := func(name string, minimum, maximum *int64) (lowest, highest int64) {
		lowest, highest = -1, math.MaxInt64
		if maximum != nil {
			lowest, highest = 0, *maximum
		}
		if minimum != nil {
			lowest = max(0, *minimum)
		}
		if highest < lowest {
			err = &claim.FieldError{Field: "max_" + name, Problem: fmt.Sprintf("%d is below the minimum of %d", highest, lowest)}
		}
		return lowest, highest
	}
	m.minPayoutCents, m.maxPayoutCents = convertBounds("payout_cents", f.MinPayoutCents, f.MaxPayoutCents)
	m.minClaimedCents, m.maxClaimedCents = convertBounds("claimed_cents", f.MinClaimedCents, f.MaxClaimedCents)
	return m, err
}

func (m *rowMatcher) matchesRow(row filterRow) bool {
	return m.outcomeMask>>row.outcome&1 != 0 && m.holdMask>>row.hold&1 != 0 && m.reviewMask>>row.review&1 != 0 &&
		(m.missingMask == 0 || m.missingMask&row.missingMask != 0) &&
		row.payoutCents >= m.minPayoutCents && row.payoutCents <= m.maxPayoutCents && row.claimedCents >= m.minClaimedCents && row.claimedCents <= m.maxClaimedCents
}

// convertPeriod returns the first Unix millisecond of period, and the first one after it.
func convertPeriod(period client.Period) (first, end uint64) {
	roundUp := func(instant time.Time) uint64 { return convertTime(instant.Add(time.Millisecond - 1)) }
	if first, end = roundUp(period.Since), roundUp(period.Until); period.Until.IsZero() {
		end = math.MaxInt64
	}
	return first, max(first, end)
}

// committeeScan reads the rows of one committee in log order.
type committeeScan struct {
	filters, claims *pebble.Iterator
	// last is the newest row that this or an earlier page has examined, or the zero value.
	last rowID
}

func (s *committeeScan) getCurrentID() rowID { return rowID(s.filters.Key()[1:]) }

// ListClaims returns at most limit of the decisions and resolutions after cursor that pass filter. An empty cursor
// is the start of the list. The errors are *claim.FieldError, client.ErrInvalidCursor and client.ErrUnavailable.
func (x *Index) ListClaims(ctx context.Context, filter Filter, cursor string, limit int) (ClaimPage, error) {
	matcher, err := filter.compile()
	if err != nil {
		return ClaimPage{}, err
	}
	if limit < 1 {
		return ClaimPage{}, &claim.FieldError{Field: "limit", Problem: fmt.Sprintf("is %d; it must be positive", limit)}
	}
	scans, err := parseClaimCursor(cursor, x.source.GetCommitteeCount())
	if err != nil {
		return ClaimPage{}, err
	}
	return runQuery(ctx, x, func(ctx context.Context, current view) (page ClaimPage, err error) {
		defer func() {
			for _, scan := range scans {
				if scan.claims != nil {
					err = errors.Join(err, scan.filters.Close(), scan.claims.Close())
				}
			}
		}()
		for committee, scan := range scans {
			if err := scan.openIterators(current, committee, filter.Period); err != nil {
				return page, err
			}
		}
		page, err = fillClaimPage(ctx, scans, &matcher, limit)
		page.Cursor, page.Simulated = formatClaimCursor(scans), x.source.IsSimulated()
		return page, err
	})
}

func (s *committeeScan) openIterators(current view, committee int, period client.Period) (err error) {
	first, end := convertPeriod(period)
	if s.filters, err = current.NewIter(&pebble.IterOptions{
		LowerBound: newRowID(committee, first, 0).buildKey(prefixFilter), UpperBound: newRowID(committee, end, 0).buildKey(prefixFilter),
	}); err != nil {
		return err
	}
	if s.claims, err = current.NewIter(nil); err != nil {
		return errors.Join(err, s.filters.Close())
	}
	if s.last == (rowID{}) {
		s.filters.First()
	} else {
		s.filters.SeekGE(append(s.last.buildKey(prefixFilter), 0))
	}
	return nil
}

// fillClaimPage merges the committees by time. A failed iterator looks exhausted, and returns its error when it is closed.
func fillClaimPage(ctx context.Context, scans []*committeeScan, matcher *rowMatcher, limit int) (page ClaimPage, _ error) {
	deadline := time.Now().Add(maxScanDuration)
	for rowCount := 1; ; rowCount++ {
		var oldest *committeeScan
		for _, scan := range scans {
			if scan.filters.Valid() && (oldest == nil || scan.getCurrentID().getMilliseconds() < oldest.getCurrentID().getMilliseconds()) {
				oldest = scan
			}
		}
		page.Complete = oldest == nil
		if page.Complete || len(page.Claims) == limit || rowCount%scanStepRowCount == 0 && (ctx.Err() != nil || time.Now().After(deadline)) {
			return page, ctx.Err()
		}
		oldest.last = oldest.getCurrentID()
		value, err := oldest.filters.ValueAndErr()
		if err != nil {
			return page, err
		}
		if matcher.matchesRow(decodeFilterRow(value)) {
			var listed Claim
			if !oldest.claims.SeekGE(oldest.last.buildKey(prefixClaim)) {
				return page, errors.Join(errors.New("the index lacks the row of a claim"), oldest.claims.Error())
			}
			if err := json.Unmarshal(oldest.claims.Value(), &listed); err != nil {
				return page, err
			}
			page.Claims = append(page.Claims, listed)
		}
		oldest.filters.Next()
	}
}

// formatClaimCursor gives each committee its own position, because a slower one can still add rows before those of another.
// The positions include times, so the records that follow an accepted loss sort after them although they reuse log indexes.
func formatClaimCursor(scans []*committeeScan) string {
	fields := []string{claimCursorFormat}
	for _, scan := range scans {
		if scan.last == (rowID{}) {
			fields = append(fields, "")
		} else {
			fields = append(fields, fmt.Sprintf("%d-%d", scan.last.getMilliseconds(), scan.last.getLogIndex()))
		}
	}
	return strings.Join(fields, ".")
}

func parseClaimCursor(cursor string, committeeCount int) ([]*committeeScan, error) {
	scans, fields := make([]*committeeScan, committeeCount), strings.Split(cursor, ".")
	for committee := range scans {
		scans[committee] = &committeeScan{}
		var milliseconds, logIndex uint64
		if len(fields) == 1+committeeCount {
			if _, err := fmt.Sscanf(fields[1+committee], "%d-%d", &milliseconds, &logIndex); err == nil {
				scans[committee].last = newRowID(committee, milliseconds, logIndex)
			}
		}
	}
	if cursor != "" && cursor != formatClaimCursor(scans) {
		return nil, client.ErrInvalidCursor
	}
	return scans, nil
}
