package report

import (
	"io"
	"math"

	"github.com/lorvane/quorate/client"
)

// reviewedPrefix finds the prefix of the draws in which the reviewed commits outnumber the others by most. It depends
// on no answer. A review that was chosen by hand thus lies outside it, and a commit that was passed over stays in it.
type reviewedPrefix struct {
	length, commitCount int
	// A lead is the number of reviewed commits less that of the others.
	lead, maxLead int
	// remainingReviewCount is needed only by canGrow.
	remainingReviewCount int
}

// addCommit takes the commits in the order of their draws.
func (p *reviewedPrefix) addCommit(isReviewed bool) {
	if p.commitCount++; !isReviewed {
		p.lead--
		return
	}
	if p.lead, p.remainingReviewCount = p.lead+1, p.remainingReviewCount-1; p.lead >= p.maxLead {
		p.maxLead, p.length = p.lead, p.commitCount
	}
}

func (p *reviewedPrefix) canGrow() bool {
	return p.remainingReviewCount > 0 && p.lead+p.remainingReviewCount >= p.maxLead
}

// ReadReviewedSample returns the commits of period that Index.EstimateErrors takes as its sample. The export must be
// as for DrawSampleFromExport, and reach the reviews.
func ReadReviewedSample(export io.Reader, period client.Period) ([]SampledClaim, error) {
	page, err := DrawSampleFromExport(export, SampleQuery{Period: period, Limit: math.MaxInt})
	var prefix reviewedPrefix
	for _, sampled := range page.Claims {
		prefix.addCommit(sampled.Reviewed)
	}
	return page.Claims[:prefix.length], err
}
