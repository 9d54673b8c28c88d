package model

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Evidence is collected for one evidencePeriod and stays valid for another, in which it is renewed.
	evidencePeriod = 5 * time.Minute
	// falseCountLifetime lets a node vote again within 30 s of the removal of a counting proxy, even if filler probes fail.
	falseCountLifetime = 25 * time.Second
	// Every server must hold the built-in instructions with a brief claim, so a prompt within these
	// bounds needs no evidence. maxUncountedBytes applies if the server reports no usage.
	maxBriefTokens    = 1024
	maxBriefBytes     = 4 << 10
	maxUncountedBytes = 6 << 10
	// A low token count suggests that the context has shrunk. Earlier evidence therefore applies only up to
	// densityTolerance times the bytes per token of a verified prompt, and for ASCII text up to maxBytesPerToken.
	densityTolerance = 1.03
	maxBytesPerToken = 6
	// From renewalTolerance, a prompt votes at once and is verified afterwards.
	renewalTolerance = 1.015
	// Prompts are compared within scriptClassCount classes by their share of non-ASCII bytes.
	scriptClassCount = 8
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
	// minTokensPerByte is the lowest density of a verified prompt in each script class, or 0.
	minTokensPerByte [scriptClassCount]float64
}

func newContextEvidence() *contextEvidence {
	return &contextEvidence{startTime: time.Now(), minTruncatedCount: math.MaxInt}
}

// coversPrompt reports whether the evidence shows that a prompt for which the server reported
// tokenCount was not truncated. tokenCount is 0 if the server reports no usage. The prompt may have
// tolerance times the bytes per token of a verified one.
func (c *contextEvidence) coversPrompt(request chatRequest, tokenCount int, tolerance float64) bool {
	byteCount := request.getByteCount()
	switch {
	case tokenCount == 0:
		return byteCount <= maxUncountedBytes || c.isBelowHalfContext(estimateTokenCount(request.instructions+request.userText))
	case tokenCount < maxBriefTokens && byteCount <= maxBriefBytes:
		return true
	case !c.hasVerifiedDensity(request, tokenCount, tolerance):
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

// mayCoverTokenCount reports whether coversPrompt may accept a prompt of tokenCount on this evidence.
func (c *contextEvidence) mayCoverTokenCount(tokenCount int) bool {
	if c.isBelowHalfContext(tokenCount) {
		return true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.maxWholeBytes > 0 && tokenCount < c.maxTokenCount
}

func (c *contextEvidence) hasVerifiedDensity(request chatRequest, tokenCount int, tolerance float64) bool {
	scriptClass, byteCount := request.getScriptClass(), request.getByteCount()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	minTokenCount := c.minTokensPerByte[scriptClass] * float64(byteCount)
	return minTokenCount > 0 && tolerance*float64(tokenCount) >= math.Round(minTokenCount) && (scriptClass > 0 || byteCount <= maxBytesPerToken*tokenCount)
}

// recordWholePrompt takes a prompt of tokenCount that the server has read in full, and the filler probe of its check.
func (c *contextEvidence) recordWholePrompt(request chatRequest, tokenCount int, filler probeResult, coversShorterPrompts bool) {
	defer c.recordDensity(request, tokenCount)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.maxTokenCount = max(c.maxTokenCount, tokenCount, filler.tokenCount)
	c.minTruncatedCount = min(c.minTruncatedCount, cmp.Or(filler.minTruncatedCount, math.MaxInt))
	if coversShorterPrompts {
		c.maxWholeBytes = max(c.maxWholeBytes, request.getByteCount())
	}
}

func (c *contextEvidence) recordDensity(request chatRequest, tokenCount int) {
	density, minDensity := float64(tokenCount)/float64(request.getByteCount()), &c.minTokensPerByte[request.getScriptClass()]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if tokenCount > 0 {
		*minDensity = min(density, cmp.Or(*minDensity, density))
	}
}

// evidenceHistory holds the evidence that all calls of an endpoint share.
type evidenceHistory struct {
	mutex             sync.Mutex
	current, previous *contextEvidence
	// fillerProbes holds the latest probe for each length index.
	fillerProbes map[int]*contextProbe
	// maxReusableTokenCount is the longest prompt to which a finished one of fillerProbes applies. It is the result of the latest
	// probe that found false counts, or of a later one that found more. Such counts do not show a context that has shrunk.
	maxReusableTokenCount int
	// tokensPerByte is that of the latest prompt in each script class, or 0. It and omitsUsage only select
	// the probes that start beside a call.
	tokensPerByte [scriptClassCount]float64
	omitsUsage    bool
	// falseCountTime is the end of the latest filler probe that found false counts, or nil.
	falseCountTime atomic.Pointer[time.Time]
	// markerLossCount is the number of running searches whose first filler has lost markers.
	markerLossCount atomic.Int64
}

// hasFalseCounts reports whether split probes, which trust the counts, must not replace a filler probe.
func (h *evidenceHistory) hasFalseCounts() bool {
	if h.markerLossCount.Load() > 0 {
		return true
	}
	endTime := h.falseCountTime.Load()
	return endTime != nil && time.Since(*endTime) < falseCountLifetime
}

func newEvidenceHistory() *evidenceHistory {
	return &evidenceHistory{current: newContextEvidence(), previous: newContextEvidence(), fillerProbes: map[int]*contextProbe{}, maxReusableTokenCount: math.MaxInt}
}

func (h *evidenceHistory) recordFillerResult(result probeResult) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if result.hasFalseCounts || result.tokenCount > h.maxReusableTokenCount {
		h.maxReusableTokenCount = result.tokenCount
	}
}

func (h *evidenceHistory) getMaxReusableTokenCount() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.maxReusableTokenCount
}

func (h *evidenceHistory) discardEvidence() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.current, h.previous = newContextEvidence(), newContextEvidence()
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
	h.omitsUsage = tokenCount == 0
	h.tokensPerByte[request.getScriptClass()] = float64(tokenCount) / float64(request.getByteCount())
}

func (h *evidenceHistory) predictTokenCount(request chatRequest) int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.omitsUsage {
		return 0
	}
	const proseTokensPerByte = 0.25
	return int(cmp.Or(h.tokensPerByte[request.getScriptClass()], proseTokensPerByte) * float64(request.getByteCount()))
}
