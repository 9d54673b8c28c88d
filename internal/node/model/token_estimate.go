package model

import (
	"math"
	"strconv"
	"sync"
)

// The values of Settings.TokenAccounting. Each includes the prompt.
const (
	accountingReplyLimit = "reply_limit"
	accountingUsage      = "usage"
	accountingPrompt     = "prompt"
)

// tokenAccountings starts with the default, which is the highest charge.
var tokenAccountings = []string{accountingReplyLimit, accountingUsage, accountingPrompt}

const (
	// These apply until the endpoint has reported its usage. The reply is a rationale of 20 KB.
	initialBytesPerToken, initialReplyTokens = 3, 5000
	// usageDecay gives the latest 32 replies most of the weight.
	usageDecay = 1 - 1.0/32
)

// usageAverage holds exponentially weighted sums over the replies that reported their usage.
type usageAverage struct {
	mutex                                              sync.Mutex
	replyCount, promptBytes, promptTokens, replyTokens float64
	// rechecks is what Remote.TakeRecheckCharge has not returned yet.
	rechecks Charge
}

// Charge is a use of an endpoint's quotas.
type Charge struct{ RequestCount, TokenCount int }

func (u *usageAverage) recordRecheck(tokenCount int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.rechecks.RequestCount++
	u.rechecks.TokenCount += tokenCount
}

func (u *usageAverage) takeRechecks() (taken Charge) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	taken, u.rechecks = u.rechecks, Charge{}
	return taken
}

func (u *usageAverage) recordReply(promptBytes int, reply Reply) {
	if reply.PromptTokenCount == 0 {
		return
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.replyCount = usageDecay*u.replyCount + 1
	u.promptBytes = usageDecay*u.promptBytes + float64(promptBytes)
	u.promptTokens = usageDecay*u.promptTokens + float64(reply.PromptTokenCount)
	u.replyTokens = usageDecay*u.replyTokens + float64(reply.CompletionTokenCount)
}

func (u *usageAverage) predictUsage(promptBytes int) (promptTokens, replyTokens int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.replyCount == 0 {
		return promptBytes / initialBytesPerToken, initialReplyTokens
	}
	return int(math.Round(float64(promptBytes) * u.promptTokens / u.promptBytes)), int(math.Round(u.replyTokens / u.replyCount))
}

// getReplyLimit returns the token limit that requests carry, or 0.
func (s *Settings) getReplyLimit() int {
	legacyLimit, _ := strconv.Atoi(string(s.ExtraBody["max_tokens"])) // It is 0 unless the member is an integer.
	return max(int(s.MaxCompletionTokens), legacyLimit)
}

func (e *endpoint) countPromptBytes(call Call) int {
	promptBytes := len(quoteClaim(call.Claim)) + nonceBytes
	if instructions, err := e.getPrompt(call.Policy); err == nil {
		promptBytes += len(instructions.text)
	}
	return promptBytes
}

func (e *endpoint) estimateCharge(call Call) int {
	return e.computeCharge(e.usage.predictUsage(e.countPromptBytes(call)))
}

func (e *endpoint) computeCharge(promptTokens, replyTokens int) int {
	switch replyLimit := e.config.getReplyLimit(); {
	case e.config.TokenAccounting == accountingPrompt:
		return promptTokens
	case e.config.TokenAccounting == accountingUsage || replyLimit == 0:
		return promptTokens + replyTokens
	default:
		return promptTokens + replyLimit
	}
}
