package model

import (
	"context"
	"fmt"
	"sync"
)

const (
	// overlapBytes is the length by which each part of a split prompt extends beyond its boundaries.
	overlapBytes = 128
	// maxSplitDepth bounds the probes for one prompt.
	maxSplitDepth = 4
	// unusedReplyTokens limits a reply whose text is not read. Some servers refuse less.
	unusedReplyTokens = 16
)

// byteRange is a half-open range in the concatenated messages of a request.
type byteRange struct{ start, end int }

// splitRange returns partCount overlapping parts of r at the even indexes, and their overlaps between them.
func (r byteRange) splitRange(partCount int) (ranges []byteRange) {
	start := r.start
	for index := 1; index < partCount; index++ {
		boundary := r.start + (r.end-r.start)*index/partCount
		overlap := byteRange{max(r.start, boundary-overlapBytes), min(r.end, boundary+overlapBytes)}
		ranges, start = append(ranges, byteRange{start, overlap.end}, overlap), overlap.start
	}
	return append(ranges, byteRange{start, r.end})
}

type splitProbe struct {
	*contextProbe
	kept byteRange
}

// splitVerifier counts the tokens of one call's prompt in parts. No other call depends on its probes.
type splitVerifier struct {
	endpoint *endpoint
	request  chatRequest

	mutex  sync.Mutex
	probes map[byteRange][]splitProbe
}

// startSplitProbes returns the probes for the parts of whole, which has about tokenCount tokens. It
// chooses parts below half of contextTokens, so that one round of probes suffices.
func (v *splitVerifier) startSplitProbes(ctx context.Context, whole byteRange, tokenCount, contextTokens int) []splitProbe {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.probes[whole] == nil {
		partCount := 2
		if 6*tokenCount > 5*contextTokens {
			partCount = 3
		}
		for _, kept := range whole.splitRange(partCount) {
			probe := startProbe(func() (probeResult, error) { return v.endpoint.countPromptTokens(ctx, v.request.sliceMessages(kept)) })
			v.probes[whole] = append(v.probes[whole], splitProbe{probe, kept})
		}
	}
	return v.probes[whole]
}

// countPromptTokens omits the limit on the reply if the server refuses it, because no name of that parameter suits every server.
func (e *endpoint) countPromptTokens(ctx context.Context, request chatRequest) (probeResult, error) {
	request.maxReplyTokens = unusedReplyTokens
	reply, err := e.sendProbe(ctx, splitRequest, request)
	if err != nil && !isTransientError(err) {
		request.maxReplyTokens = 0
		reply, err = e.sendProbe(ctx, splitRequest, request)
	}
	return probeResult{tokenCount: reply.PromptTokenCount}, err
}

// verifyTokenCount returns nil if tokenCount, which the server reported for the range whole, includes every
// token. The tokens of a text are those of its overlapping parts minus those of the overlaps; the chat template and
// the tokens that a boundary divides cancel out. The server's context holds at least contextTokens.
func (v *splitVerifier) verifyTokenCount(ctx context.Context, whole byteRange, tokenCount, contextTokens, remainingDepth int) error {
	if remainingDepth == 0 {
		return fmt.Errorf("%w: %d bytes of it fill half of the known context; raise the server's context size", ErrPromptTruncated, whole.end-whole.start)
	}
	probes := v.startSplitProbes(ctx, whole, tokenCount, contextTokens)
	counts := make([]int, len(probes))
	for index, probe := range probes {
		result, err := probe.waitForResult(ctx)
		if err != nil {
			return convertProbeError(ctx, err)
		}
		counts[index] = result.tokenCount
	}
	totalCount, isConsistent := counts[0], true
	for index := 1; index < len(counts); index += 2 {
		totalCount += counts[index+1] - counts[index]
		isConsistent = isConsistent && counts[index] < min(counts[index-1], counts[index+1])
	}
	if totalCount > tokenCount || !isConsistent {
		return fmt.Errorf("%w: it read %d tokens of a text whose parts and their overlaps have %v; raise the server's context size", ErrPromptTruncated, tokenCount, counts)
	}
	for index := 0; index < len(counts); index += 2 {
		if counts[index] < contextTokens/2 {
			continue
		}
		if err := v.verifyTokenCount(ctx, probes[index].kept, counts[index], contextTokens, remainingDepth-1); err != nil {
			return err
		}
	}
	return nil
}
