package model

import (
	"context"
	"slices"
	"sync"
	"time"
)

// subintervalCount is the factor by which one further filler narrows each boundary of a truncation.
const subintervalCount = 8

// countWordsOutsideLoss returns the words outside the range of the lost markers, extended by markerMargin markers on each side.
// A markerMargin of 1 gives a lower bound on the words that the server has kept, and 0 an upper bound. It requires r.hasPartialLoss().
func (r fillerReply) countWordsOutsideLoss(markerMargin int) int {
	lastIndex := len(r.offsets) - 1
	startIndex, endIndex := max(0, r.lostIndexes[0]-markerMargin), min(lastIndex, slices.Max(r.lostIndexes)+markerMargin)
	return r.offsets[lastIndex] - (r.offsets[endIndex] - r.offsets[startIndex])
}

func (r fillerReply) hasInteriorLoss() bool {
	return r.hasPartialLoss() && r.lostIndexes[0] > 0 && slices.Max(r.lostIndexes) < len(r.offsets)-1
}

// refineOffsets returns the offsets for a filler of the same length, with further markers at both boundaries of the loss.
// It requires r.hasPartialLoss().
func (r fillerReply) refineOffsets() []int {
	lastIndex := len(r.offsets) - 1
	offsets := getMarkerOffsets(r.offsets[lastIndex])
	for _, index := range []int{r.lostIndexes[0] - 1, slices.Max(r.lostIndexes)} {
		start, end := r.offsets[max(0, index)], r.offsets[min(lastIndex, index+1)]
		for step := range subintervalCount + 1 {
			offsets = append(offsets, start+(end-start)*step/subintervalCount)
		}
	}
	slices.Sort(offsets)
	return slices.Compact(offsets)
}

// sendFillers sends one filler for each of offsetLists concurrently. It returns an error if one has failed for another reason than a refusal.
func (e *endpoint) sendFillers(ctx context.Context, request chatRequest, offsetLists ...[]int) ([]fillerReply, error) {
	replies := make([]fillerReply, len(offsetLists))
	var requests sync.WaitGroup
	for index, offsets := range offsetLists {
		requests.Go(func() { replies[index] = e.sendFiller(ctx, request, offsets) })
	}
	requests.Wait()
	for index, reply := range replies {
		if isRateLimitError(reply.err) { // The other fillers may have held every slot of the endpoint.
			reply = e.sendFiller(ctx, request, reply.offsets)
			replies[index] = reply
		}
		if reply.err != nil && (isTransientError(reply.err) || ctx.Err() != nil) {
			return replies, reply.err
		}
	}
	return replies, nil
}

// measureContextByMarkers takes the filler first, of lengthIndex, whose count includes lost markers. That count is false if the model
// loses markers a second time, and none of a brief filler. Calls await the result, so it takes at most two rounds of requests,
// and ends once the context is known to hold sufficientCount tokens.
func (e *endpoint) measureContextByMarkers(ctx context.Context, request chatRequest, first fillerReply, minLengthIndex, lengthIndex, sufficientCount int) (result probeResult, _ error) {
	defer func() {
		current, previous := e.history.getEvidence()
		if result.hasFalseCounts && (current.mayCoverTokenCount(result.tokenCount) || previous.mayCoverTokenCount(result.tokenCount)) {
			e.history.discardEvidence() // It rests on the false counts.
		}
	}()
	if keptCount := first.countWordsOutsideLoss(1); keptCount >= sufficientCount {
		e.history.falseCountTime.Store(new(time.Now()))
		return probeResult{tokenCount: keptCount, hasFalseCounts: true, isPartial: true}, nil
	}
	e.history.markerLossCount.Add(1)
	defer e.history.markerLossCount.Add(-1)
	replies, err := e.sendFillers(ctx, request, first.offsets, getMarkerOffsets(controlWordCount), first.refineOffsets())
	repeated, control, refined := replies[0], replies[1], replies[2]
	if repeated.hasAllMarkers() || control.err == nil && !control.hasAllMarkers() {
		return probeResult{tokenCount: first.tokenCount}, nil
	}
	defer func() { e.history.falseCountTime.Store(new(time.Now())) }()
	if !refined.hasPartialLoss() {
		refined = first
	}
	result = probeResult{tokenCount: refined.countWordsOutsideLoss(1), hasFalseCounts: true}
	if result.isPartial = err == nil && result.tokenCount >= sufficientCount; err != nil || result.isPartial {
		return result, err
	}
	// A server may keep only half of its context after an overflow, so a shorter filler can show a larger context.
	offsetLists := [][]int{refined.refineOffsets()}
	for index := minLengthIndex; index < lengthIndex; index++ {
		if wordCount := getFillerWordCount(index); wordCount > result.tokenCount && wordCount <= 2*(refined.countWordsOutsideLoss(0)+controlWordCount) {
			offsetLists = append(offsetLists, getMarkerOffsets(wordCount))
		}
	}
	replies, err = e.sendFillers(ctx, request, offsetLists...)
	if replies[0].hasPartialLoss() {
		result.tokenCount = max(result.tokenCount, replies[0].countWordsOutsideLoss(1))
	}
	isCutInterior := first.hasInteriorLoss() || slices.ContainsFunc(replies[1:], fillerReply.hasInteriorLoss)
	for _, reply := range replies[1:] {
		// The reported count may include truncated words beyond the outermost codes.
		wordCount := slices.Max(reply.offsets)
		if isCutInterior {
			wordCount -= wordCount / (markerCount - 1) // The words between two markers may still be missing.
		}
		if reply.hasAllMarkers() {
			result.tokenCount = max(result.tokenCount, wordCount)
		}
	}
	return result, err
}
