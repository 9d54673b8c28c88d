package report

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// SampleQuery selects commits that have taken effect without a person, in the order of their draws.
type SampleQuery struct {
	client.Period
	// Rate ends the sample at this fraction of the commits. 0 means 1.
	Rate float64
	// Limit is the maximum number of commits.
	Limit int
	// After is the Cursor of the previous page, or empty.
	After string
	// SkipsReviewed omits the commits that have a review.
	SkipsReviewed bool
}

// SampledClaim holds nothing that depends on the answer of its commit.
type SampledClaim struct {
	ClaimID string `json:"claim_id"`
	// Draw is record.Draw.GetFraction of the commit.
	Draw     float64 `json:"draw"`
	Reviewed bool    `json:"reviewed"`
}

// SamplePage is a part of a sample. Every prefix of a sample is itself a uniform random sample.
type SamplePage struct {
	Claims []SampledClaim `json:"claims"`
	// Cursor is empty at the end of the sample.
	Cursor string `json:"cursor,omitzero"`
}

func (q *SampleQuery) validate() error {
	switch {
	case !(q.Rate >= 0 && q.Rate <= 1):
		return &claim.FieldError{Field: "rate", Problem: fmt.Sprintf("%v is not a fraction from 0 to 1", q.Rate)}
	case q.Limit < 1:
		return &claim.FieldError{Field: "limit", Problem: fmt.Sprintf("is %d; it must be positive", q.Limit)}
	}
	return nil
}

// addCommit takes the commits in the order of their draws, and reports whether the page has space for another.
func (p *SamplePage) addCommit(query *SampleQuery, claimID string, draw record.Draw, isReviewed bool) (hasCapacity bool) {
	if draw.GetFraction() >= cmp.Or(query.Rate, 1) {
		return false
	}
	if !isReviewed || !query.SkipsReviewed {
		p.Claims = append(p.Claims, SampledClaim{claimID, draw.GetFraction(), isReviewed})
	}
	if len(p.Claims) == query.Limit {
		p.Cursor = fmt.Sprintf("%016x", uint64(draw))
	}
	return len(p.Claims) < query.Limit
}

// DrawSample returns one page of the sample. It has no seed, so every index of the cluster returns the same.
func (x *Index) DrawSample(ctx context.Context, query SampleQuery) (SamplePage, error) {
	if err := query.validate(); err != nil {
		return SamplePage{}, err
	}
	var firstDraw uint64
	if query.After != "" {
		lastDraw, err := strconv.ParseUint(query.After, 16, 64)
		if err != nil || len(query.After) != 16 || lastDraw == math.MaxUint64 {
			return SamplePage{}, client.ErrInvalidCursor
		}
		firstDraw = lastDraw + 1
	}
	return runQuery(ctx, x, func(ctx context.Context, current view) (page SamplePage, _ error) {
		first, end := convertPeriod(query.Period)
		err := visitDraws(ctx, current, first, end, firstDraw, func(draw record.Draw, row *claimRow) bool {
			return page.addCommit(&query, row.ClaimID, draw, row.Review != "")
		})
		return page, err
	})
}

type drawnRow struct {
	draw record.Draw
	id   rowID
}

// visitDraws visits the commits with times in [first, end) in the order of their draws, from firstDraw, until visit returns
// false. The rows are sorted by day, so it reads a range of draws from every day, and doubles that range each time.
func visitDraws(ctx context.Context, current view, first, end, firstDraw uint64, visit func(record.Draw, *claimRow) bool) (err error) {
	iterator, err := current.NewIter(&pebble.IterOptions{
		LowerBound: buildKey(prefixDraw, first/dayMilliseconds), UpperBound: buildKey(prefixDraw, end/dayMilliseconds+1),
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	const firstWidth = 1 << 32
	for width := uint64(firstWidth); ctx.Err() == nil; width = 2*width + 1 {
		lastDraw := firstDraw + min(width, math.MaxUint64-firstDraw)
		var drawn []drawnRow
		for isValid := iterator.First(); isValid; {
			day, draw := binary.BigEndian.Uint64(iterator.Key()[1:]), binary.BigEndian.Uint64(iterator.Key()[9:])
			switch {
			case draw < firstDraw:
				isValid = iterator.SeekGE(buildKey(prefixDraw, day, firstDraw))
			case draw > lastDraw:
				isValid = iterator.SeekGE(buildKey(prefixDraw, day+1, firstDraw))
			default:
				if id := rowID(iterator.Value()); id.getMilliseconds() >= first && id.getMilliseconds() < end {
					drawn = append(drawn, drawnRow{record.Draw(draw), id})
				}
				isValid = iterator.Next()
			}
		}
		if err := iterator.Error(); err != nil {
			return err
		}
		slices.SortFunc(drawn, func(left, right drawnRow) int { return cmp.Compare(left.draw, right.draw) })
		for _, next := range drawn {
			if row, err := readClaimRow(current, next.id); err != nil || !visit(next.draw, row) {
				return err
			}
		}
		if lastDraw == math.MaxUint64 {
			return nil
		}
		firstDraw = lastDraw + 1
	}
	return ctx.Err()
}

// DrawSampleFromExport computes the first page of a sample without an index, so that anyone can check one. It
// checks no proof. The export must start no later than the period, and reach past the period's last finalization.
func DrawSampleFromExport(export io.Reader, query SampleQuery) (page SamplePage, _ error) {
	if err := query.validate(); err != nil {
		return page, err
	}
	type commit struct {
		claimID                    string
		draw                       record.Draw
		hasTakenEffect, isReviewed bool
	}
	var commits []*commit
	commitsByID := map[string]*commit{}
	first, end := convertPeriod(query.Period)
	for exported, err := range verify.ReadExport(export) {
		if err != nil {
			return page, err
		}
		entry := exported.Entry
		_, isSet := entry.GetAwardedCents()
		switch milliseconds := convertTime(entry.GetTime()); {
		case entry.Decision != nil && entry.Decision.IsCommit() && milliseconds >= first && milliseconds < end:
			commits = append(commits, &commit{claimID: entry.Decision.ClaimID, draw: record.ComputeDraw(exported.Encoded), hasTakenEffect: isSet})
			commitsByID[entry.Decision.ClaimID] = commits[len(commits)-1]
		case entry.Finalization != nil && commitsByID[entry.Finalization.ClaimID] != nil:
			commitsByID[entry.Finalization.ClaimID].hasTakenEffect = isSet
		case entry.Review != nil && commitsByID[entry.Review.ClaimID] != nil:
			commitsByID[entry.Review.ClaimID].isReviewed = true
		}
	}
	slices.SortFunc(commits, func(left, right *commit) int { return cmp.Compare(left.draw, right.draw) })
	for _, next := range commits {
		if next.hasTakenEffect && !page.addCommit(&query, next.claimID, next.draw, next.isReviewed) {
			break
		}
	}
	return page, nil
}
