package model

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	// contextProbeTimeout exceeds a claim's deadline, so that later claims get the result of a slow probe.
	contextProbeTimeout = 2 * time.Minute
	// fillerRetryDelay limits the cost of a filler probe that always exceeds a quota of tokens.
	fillerRetryDelay = 30 * time.Second
	// The lengths of filler probes form a geometric series, so that similar prompts share one.
	fillerLengthsPerDoubling = 4
	// maxServerPromptTokens covers what a server adds to the messages, such as the reply's schema.
	maxServerPromptTokens = 8192
	// The markers are evenly spaced, so a truncation at either end, or of over a quarter anywhere, removes one.
	markerCount       = 5
	markerLength      = 8
	fillerInstruction = "This is a test of your context. Reply with every code that follows the word CODE, and with nothing else."
)

// contextProbe measures how many tokens of a text the server reads. The fields are final once done is closed.
type contextProbe struct {
	done       chan struct{}
	tokenCount int
	err        error
	// endTime is zero while the probe runs. It and err are written under the mutex of the evidence.
	endTime time.Time
}

func (p *contextProbe) waitForCount(ctx context.Context) (int, error) {
	select {
	case <-ctx.Done():
		return 0, ctx.Err()
	case <-p.done:
		return p.tokenCount, p.err
	}
}

// startProbe returns the probe with key. It runs countTokens if there is none, or if the last one
// failed at least retryDelay ago.
func (c *contextEvidence) startProbe(key any, retryDelay time.Duration, countTokens func(context.Context) (int, error)) *contextProbe {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if probe := c.probes[key]; probe != nil && (probe.err == nil || time.Since(probe.endTime) < retryDelay) {
		return probe
	}
	probe := &contextProbe{done: make(chan struct{})}
	c.probes[key] = probe
	go func() {
		defer close(probe.done)
		ctx, cancel := context.WithTimeout(context.Background(), contextProbeTimeout)
		defer cancel()
		tokenCount, err := countTokens(ctx)
		c.recordTokenCount(tokenCount)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		probe.tokenCount, probe.err, probe.endTime = tokenCount, err, time.Now()
	}()
	return probe
}

// startSplitProbes returns a probe for each range of whole.splitRange.
func (e *endpoint) startSplitProbes(evidence *contextEvidence, request chatRequest, whole byteRange) (probes [3]*contextProbe) {
	for index, kept := range whole.splitRange() {
		part := request.sliceMessages(kept)
		probes[index] = evidence.startProbe(sha256.Sum256([]byte(part.instructions+"\x00"+part.userText)), 0, func(ctx context.Context) (int, error) {
			reply, err := e.sendProbe(ctx, part)
			return reply.PromptTokenCount, err
		})
	}
	return probes
}

// startFillerProbe returns a probe of over twice tokenCount, which is 0 if the server reports no usage.
// It holds no claimant's text.
func (e *endpoint) startFillerProbe(evidence *contextEvidence, request chatRequest, tokenCount int) *contextProbe {
	retryDelay := fillerRetryDelay
	if tokenCount == 0 {
		// No split probe can replace a failed filler probe.
		tokenCount, retryDelay = estimateTokenCount(request.instructions+request.userText), 0
	}
	// A count that the text cannot have must not determine the length.
	minWordCount := 2 * min(tokenCount, request.getByteCount()+maxServerPromptTokens)
	lengthIndex := int(math.Ceil(fillerLengthsPerDoubling * math.Log2(float64(minWordCount))))
	return evidence.startProbe(lengthIndex, retryDelay, func(ctx context.Context) (readCount int, err error) {
		// A refusal is no evidence, because it may come from a proxy whose server truncates shorter prompts.
		for index := lengthIndex; index >= lengthIndex-fillerLengthsPerDoubling-1; index-- {
			wordCount := int(math.Exp2(float64(index) / fillerLengthsPerDoubling))
			if readCount, err = e.measureContext(ctx, evidence, request, wordCount); err == nil || isTransientError(err) || ctx.Err() != nil {
				break
			}
		}
		return readCount, err
	})
}

// measureContext sends wordCount words, which are at least as many tokens, and returns how many the
// server has read. If it reports no usage, the model must repeat every marker.
func (e *endpoint) measureContext(ctx context.Context, evidence *contextEvidence, request chatRequest, wordCount int) (int, error) {
	const fillerWord, extraWordCount = " item", 7
	markers := make([]string, markerCount)
	for index := range markers {
		markers[index] = rand.Text()[:markerLength]
	}
	request.instructions, request.replySchema = fillerInstruction, nil
	request.userText = "CODE " + strings.Join(markers, strings.Repeat(fillerWord, wordCount/(markerCount-1))+"\nCODE ")
	reply, err := e.sendProbe(ctx, request)
	isMissing := func(marker string) bool { return !bytes.Contains(reply.Text, []byte(marker)) }
	switch {
	case err != nil || reply.PromptTokenCount >= wordCount:
		return reply.PromptTokenCount, err
	case reply.PromptTokenCount == 0 && slices.ContainsFunc(markers, isMissing):
		return 0, nil
	case reply.PromptTokenCount == 0:
		return wordCount, nil
	}
	// A second length shows whether the server truncates every prompt to the same count.
	evidence.recordTruncatedCount(reply.PromptTokenCount)
	request.userText += strings.Repeat(fillerWord, extraWordCount)
	if reply, err = e.sendProbe(ctx, request); reply.PromptTokenCount > 0 {
		evidence.recordTruncatedCount(reply.PromptTokenCount)
	}
	return reply.PromptTokenCount, err
}

// sendProbe makes one request and reports its cost.
func (e *endpoint) sendProbe(ctx context.Context, request chatRequest) (reply Reply, err error) {
	startTime := time.Now()
	response, err := e.postRequest(ctx, request)
	if err == nil {
		reply.PromptTokenCount, reply.CompletionTokenCount = response.Usage.countTokens()
		reply.Text, _ = response.extractText(e.allowSimulator, false) // An incomplete reply still has a count, or markers.
	}
	if request.recordProbe != nil {
		request.recordProbe(reply, time.Since(startTime))
	}
	return reply, err
}
