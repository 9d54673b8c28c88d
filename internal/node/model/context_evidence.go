package model

import (
	"math"
	"sync"
	"time"
)

const (
	// Evidence is collected for one evidencePeriod and stays valid for another, in which it is renewed.
	evidencePeriod = 5 * time.Minute
	// Every server must hold the built-in instructions with a brief claim, so a prompt within these
	// bounds needs no evidence. maxUncountedBytes applies if the server reports no usage.
	maxBriefTokens    = 1000
	maxBriefBytes     = 4 << 10
	maxUncountedBytes = 6 << 10
	// Prose has fewer than maxBytesPerToken. A lower count suggests that the server has changed, so
	// earlier evidence does not apply to it.
	maxBytesPerToken = 6
)

// contextEvidence holds what a server has shown about its context in one evidencePeriod.
type contextEvidence struct {
	startTime time.Time
	// renewalMutex is held while probes run for a call that the previous period covers.
	renewalMutex sync.Mutex

	mutex sync.Mutex
	// maxTokenCount is the most tokens that the server has read of one prompt, so its context holds them.
	maxTokenCount int
	// minTruncatedCount is the fewest tokens that the server has kept of a truncated filler probe.
	minTruncatedCount int
	// maxWholeBytes is the length of the longest prompt that verifyTokenCount has accepted.
	maxWholeBytes int
	// probes has the index of its length as the key of a filler probe, and a digest as that of a split probe.
	probes map[any]*contextProbe
}

func newContextEvidence() *contextEvidence {
	return &contextEvidence{startTime: time.Now(), minTruncatedCount: math.MaxInt, probes: map[any]*contextProbe{}}
}

// coversPrompt reports whether the evidence shows that a prompt for which the server reported
// tokenCount was not truncated. tokenCount is 0 if the server reports no usage.
func (c *contextEvidence) coversPrompt(request chatRequest, tokenCount int) bool {
	byteCount := request.getByteCount()
	switch {
	case tokenCount == 0:
		return byteCount <= maxUncountedBytes || c.isBelowHalfContext(estimateTokenCount(request.instructions+request.userText))
	case tokenCount < maxBriefTokens && byteCount <= maxBriefBytes:
		return true
	case byteCount > maxBytesPerToken*tokenCount:
		return false
	case c.isBelowHalfContext(tokenCount):
		return true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A server that drops blocks of tokens may report any count in the upper half of its context for a
	// truncated prompt. Any other reports its maximum.
	dropsBlocks := c.minTruncatedCount < c.maxTokenCount
	return !dropsBlocks && tokenCount < c.maxTokenCount && byteCount <= c.maxWholeBytes
}

// isBelowHalfContext reports whether tokenCount is too low to result from a truncation, which keeps at
// least half of the context.
func (c *contextEvidence) isBelowHalfContext(tokenCount int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return tokenCount < min(c.maxTokenCount/2, c.minTruncatedCount)
}

func (c *contextEvidence) recordTokenCount(tokenCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.maxTokenCount = max(c.maxTokenCount, tokenCount)
}

func (c *contextEvidence) recordTruncatedCount(tokenCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.maxTokenCount, c.minTruncatedCount = max(c.maxTokenCount, tokenCount), min(c.minTruncatedCount, tokenCount)
}

func (c *contextEvidence) recordWholePrompt(request chatRequest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.maxWholeBytes = max(c.maxWholeBytes, request.getByteCount())
}

// evidenceHistory holds the evidence that all calls of an endpoint share.
type evidenceHistory struct {
	mutex             sync.Mutex
	current, previous *contextEvidence
	// tokensPerByte is that of the latest prompt. It only selects the probes that start beside a call.
	tokensPerByte float64
}

func newEvidenceHistory() *evidenceHistory {
	return &evidenceHistory{current: newContextEvidence(), previous: newContextEvidence(), tokensPerByte: 0.25}
}

func (h *evidenceHistory) getEvidence() (current, previous *contextEvidence) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.current.startTime) >= evidencePeriod {
		h.current, h.previous = newContextEvidence(), h.current
	}
	if time.Since(h.previous.startTime) >= 2*evidencePeriod {
		h.previous = newContextEvidence()
	}
	return h.current, h.previous
}

func (h *evidenceHistory) recordTokenDensity(request chatRequest, tokenCount int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.tokensPerByte = float64(tokenCount) / float64(request.getByteCount())
}

func (h *evidenceHistory) predictTokenCount(request chatRequest) int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return int(h.tokensPerByte * float64(request.getByteCount()))
}
