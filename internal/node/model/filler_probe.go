package model

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	fillerProbeTimeout = 20 * time.Second
	// Many calls may await one filler probe, so it is repeated after each fillerHedgeDelay without a result.
	fillerHedgeDelay = 5 * time.Second
	// A call awaits a filler probe for minFillerWait from its start, which leaves time for split probes within the default
	// answer window. After its reply, it waits for at least its own latency and fillerLatencyMargin.
	minFillerWait       = 7 * time.Second
	fillerLatencyMargin = time.Second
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
func (e *endpoint) runFillerProbe(request chatRequest, lengthIndex, sufficientCount int) (probeResult, error) {
	ctx, cancel := context.WithTimeout(context.Background(), fillerProbeTimeout)
	defer cancel()
	finished := make(chan *contextProbe, 1+fillerProbeTimeout/fillerHedgeDelay)
	runningCount := 0
	for isDue := true; ; {
		if isDue {
			runningCount, isDue = runningCount+1, false
			go func() {
				result, err := e.searchContext(ctx, request, lengthIndex, sufficientCount)
				finished <- &contextProbe{result: result, err: err}
			}()
		}
		select {
		case first := <-finished:
			runningCount--
			if isRateLimitError(first.err) && runningCount > 0 {
				continue // The other search may hold the endpoint's last slot.
			}
			e.history.recordFillerResult(first.result)
			if tokenCount := first.result.tokenCount; tokenCount < getFillerWordCount(lengthIndex) {
				e.contextHint.Store(int64(tokenCount))
			} else if int64(tokenCount) > e.contextHint.Load() {
				e.contextHint.Store(0)
			}
			if errors.Is(first.err, context.DeadlineExceeded) {
				first.err = &EndpointError{Cause: first.err, IsTransient: true}
			}
			return first.result, first.err
		case <-time.After(fillerHedgeDelay):
			isDue = ctx.Err() == nil && e.limiter.hasFreeSlot()
		}
	}
}

// searchContext shortens the filler, down to a quarter, while the server refuses it.
// A refusal is no evidence, because it may come from a proxy whose server truncates shorter prompts.
func (e *endpoint) searchContext(ctx context.Context, request chatRequest, lengthIndex, sufficientCount int) (probeResult, error) {
	minLengthIndex := lengthIndex - 2*fillerLengthsPerDoubling
	var reply fillerReply
	for index := lengthIndex; index >= minLengthIndex; index-- {
		wordCount := getFillerWordCount(index)
		switch reply = e.sendFiller(ctx, request, getMarkerOffsets(wordCount)); {
		case reply.err != nil && (isTransientError(reply.err) || ctx.Err() != nil):
			return probeResult{}, reply.err
		case reply.err != nil:
			if hint := float64(e.contextHint.Load()); hint > float64(getFillerWordCount(minLengthIndex)) {
				index = min(index, 1+max(minLengthIndex, int(fillerLengthsPerDoubling*math.Log2(hint))))
			}
		case reply.tokenCount > 0 && reply.tokenCount < wordCount+minFramingWordCount:
			// A second length shows whether the server truncates every prompt to the same count.
			const extraWordCount = 7 * (markerCount - 1)
			second := e.sendFiller(ctx, request, getMarkerOffsets(wordCount+extraWordCount))
			return probeResult{tokenCount: max(reply.tokenCount, second.tokenCount), minTruncatedCount: min(reply.tokenCount, second.tokenCount)}, second.err
		case reply.hasAllMarkers():
			return probeResult{tokenCount: max(reply.tokenCount, wordCount)}, nil
		case reply.tokenCount > 0 && reply.hasPartialLoss():
			return e.measureContextByMarkers(ctx, request, reply, minLengthIndex, index, sufficientCount)
		default:
			return probeResult{tokenCount: reply.tokenCount}, nil
		}
	}
	return probeResult{}, reply.err
}

// fillerReply is the outcome of one request with filler.
type fillerReply struct {
	// offsets holds the number of filler words before each marker, in ascending order. No filler follows the last.
	offsets []int
	// lostIndexes holds the ascending indexes of the markers that the model has not repeated. After an error, those are all.
	lostIndexes []int
	tokenCount  int
	err         error
}

func (r fillerReply) hasAllMarkers() bool { return len(r.lostIndexes) == 0 }

func (r fillerReply) hasPartialLoss() bool {
	return len(r.lostIndexes) > 0 && len(r.lostIndexes) < len(r.offsets)
}

// getMarkerOffsets spaces markerCount markers evenly over wordCount words.
func getMarkerOffsets(wordCount int) (offsets []int) {
	for index := range markerCount {
		offsets = append(offsets, index*(wordCount/(markerCount-1)))
	}
	return offsets
}

// sendFiller sends a marker at each of offsets. Each word between them is at least one token.
func (e *endpoint) sendFiller(ctx context.Context, request chatRequest, offsets []int) fillerReply {
	var text strings.Builder
	codes := make([][]string, len(offsets))
	for index, offset := range offsets {
		text.WriteString(strings.Repeat(fillerWord, offset-offsets[max(0, index-1)]))
		for range codesPerMarker {
			code := rand.Text()[:markerLength]
			codes[index] = append(codes[index], code)
			text.WriteString("\nCODE " + code)
		}
	}
	// The instruction is at both ends, so that one copy survives any truncation.
	request.instructions, request.replySchema = fillerInstruction, nil
	request.userText = strings.TrimPrefix(text.String(), "\n") + "\n" + fillerInstruction
	reply, err := e.sendProbe(ctx, fillerRequest, request)
	result := fillerReply{offsets: offsets, tokenCount: reply.PromptTokenCount, err: err}
	for index, markerCodes := range codes {
		if !slices.ContainsFunc(markerCodes, func(code string) bool { return bytes.Contains(reply.Text, []byte(code)) }) {
			result.lostIndexes = append(result.lostIndexes, index)
		}
	}
	return result
}
