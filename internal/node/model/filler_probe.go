package model

import (
	"bytes"
	"context"
	"crypto/rand"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	fillerProbeTimeout = 20 * time.Second
	// Many calls may await one filler probe, so it is repeated after each fillerHedgeDelay without a result.
	fillerHedgeDelay = 5 * time.Second
	// fillerRetryDelay limits the cost of a filler probe that always fails. Split probes replace it meanwhile.
	fillerRetryDelay = 20 * time.Second
	// The lengths of filler probes form a geometric series, so that similar prompts share one.
	fillerLengthsPerDoubling = 4
	// maxServerPromptTokens covers what a server adds to the messages, such as the reply's schema.
	maxServerPromptTokens = 8192
	// The markers are evenly spaced, so a truncation at either end, or of over a quarter anywhere, removes one.
	markerCount  = 5
	markerLength = 8
	// A marker has several adjacent codes, of which one suffices. A truncation removes them together, whereas a model may skip one item of a list.
	codesPerMarker = 2
	// The instructions and the markers add at least minFramingWordCount words to the filler.
	minFramingWordCount = 55
	// A filler probe of controlWordCount words fits every context.
	controlWordCount  = 256
	fillerWord        = " item"
	fillerInstruction = "This is a test of your context. Reply with every code that follows the word CODE, and with nothing else."
)

// getFillerLengthIndex selects a filler probe of at least twice tokenCount.
func getFillerLengthIndex(request chatRequest, tokenCount int) int {
	// A count that the text cannot have must not determine the length.
	minWordCount := 2 * min(tokenCount, request.getByteCount()+maxServerPromptTokens)
	return int(math.Ceil(fillerLengthsPerDoubling * math.Log2(float64(minWordCount+2))))
}

func getFillerWordCount(lengthIndex int) int {
	return int(math.Exp2(float64(lengthIndex) / fillerLengthsPerDoubling))
}

// runFillerProbe returns the first result of searchContext. It sends no claimant's text, and outlives the call that starts it.
func (e *endpoint) runFillerProbe(request chatRequest, lengthIndex int) (probeResult, error) {
	ctx, cancel := context.WithTimeout(context.Background(), fillerProbeTimeout)
	defer cancel()
	finished := make(chan contextProbe, 1+fillerProbeTimeout/fillerHedgeDelay)
	for isDue := true; ; isDue = ctx.Err() == nil && e.limiter.hasFreeSlot() {
		if isDue {
			go func() {
				result, err := e.searchContext(ctx, request, lengthIndex)
				finished <- contextProbe{result: result, err: err}
			}()
		}
		select {
		case first := <-finished:
			if tokenCount := first.result.tokenCount; tokenCount < getFillerWordCount(lengthIndex) {
				e.contextHint.Store(int64(tokenCount))
			} else if int64(tokenCount) > e.contextHint.Load() {
				e.contextHint.Store(0)
			}
			if first.result.hasFalseCounts {
				e.history.hasFalseCounts.Store(true)
			}
			return first.result, first.err
		case <-time.After(fillerHedgeDelay):
		}
	}
}

// searchContext shortens the filler, down to a quarter, while the server refuses it or the model loses markers.
// A refusal is no evidence, because it may come from a proxy whose server truncates shorter prompts.
func (e *endpoint) searchContext(ctx context.Context, request chatRequest, lengthIndex int) (result probeResult, err error) {
	minLengthIndex := lengthIndex - 2*fillerLengthsPerDoubling
	isCutInterior := false
	for index := lengthIndex; index >= minLengthIndex; index-- {
		wordCount := getFillerWordCount(index)
		var tokenCount int
		var lostIndexes []int
		switch tokenCount, lostIndexes, err = e.sendFiller(ctx, request, wordCount); {
		case err != nil && (isTransientError(err) || ctx.Err() != nil):
			return result, err
		case err != nil:
			if hint := float64(e.contextHint.Load()); hint > float64(getFillerWordCount(minLengthIndex)) {
				index = min(index, 1+max(minLengthIndex, int(fillerLengthsPerDoubling*math.Log2(hint))))
			}
		case tokenCount > 0 && tokenCount < wordCount+minFramingWordCount:
			// A second length shows whether the server truncates every prompt to the same count.
			const extraWordCount = 7 * (markerCount - 1)
			secondCount, _, err := e.sendFiller(ctx, request, wordCount+extraWordCount)
			return probeResult{tokenCount: max(tokenCount, secondCount), minTruncatedCount: min(tokenCount, secondCount)}, err
		case len(lostIndexes) == 0 && result.hasFalseCounts:
			if isCutInterior {
				wordCount -= wordCount / (markerCount - 1) // The words between two markers may still be missing.
			}
			// The count may include truncated words beyond the outermost codes.
			return probeResult{tokenCount: wordCount, hasFalseCounts: true}, nil
		case len(lostIndexes) == 0:
			return probeResult{tokenCount: max(tokenCount, wordCount)}, nil
		case tokenCount == 0:
			return result, nil
		case result.hasFalseCounts || len(lostIndexes) < markerCount && e.confirmMarkerLoss(ctx, request, wordCount):
			result.hasFalseCounts = true
			isCutInterior = lostIndexes[0] > 0 && lostIndexes[len(lostIndexes)-1] < markerCount-1
		default:
			return probeResult{tokenCount: tokenCount}, nil
		}
	}
	return result, err
}

// confirmMarkerLoss reports whether the model omits markers at wordCount a second time, and none of a brief filler.
func (e *endpoint) confirmMarkerLoss(ctx context.Context, request chatRequest, wordCount int) bool {
	if _, lostIndexes, err := e.sendFiller(ctx, request, wordCount); err == nil && len(lostIndexes) == 0 {
		return false
	}
	_, lostIndexes, err := e.sendFiller(ctx, request, controlWordCount)
	return err != nil || len(lostIndexes) == 0
}

// sendFiller sends wordCount words, which are at least as many tokens. It returns the reported count of
// tokens, and the ascending indexes of the markers that the model does not repeat.
func (e *endpoint) sendFiller(ctx context.Context, request chatRequest, wordCount int) (tokenCount int, lostIndexes []int, err error) {
	markers, codes := make([]string, markerCount), make([][]string, markerCount)
	for index := range markers {
		for range codesPerMarker {
			codes[index] = append(codes[index], rand.Text()[:markerLength])
		}
		markers[index] = strings.Join(codes[index], "\nCODE ")
	}
	// The instruction is at both ends, so that one copy survives any truncation.
	request.instructions, request.replySchema = fillerInstruction, nil
	request.userText = "CODE " + strings.Join(markers, strings.Repeat(fillerWord, wordCount/(markerCount-1))+"\nCODE ") + "\n" + fillerInstruction
	reply, err := e.sendProbe(ctx, request)
	for index, markerCodes := range codes {
		if !slices.ContainsFunc(markerCodes, func(code string) bool { return bytes.Contains(reply.Text, []byte(code)) }) {
			lostIndexes = append(lostIndexes, index)
		}
	}
	return reply.PromptTokenCount, lostIndexes, err
}
