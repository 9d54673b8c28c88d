package modelcheck

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/node/voter"
)

const (
	// The slowest of a few samples understates the tail of the latency by about latencyHeadroom.
	latencyHeadroom = 1.5
	// quotaHeadroom lets a node work off the backlog of an outage beside its load.
	quotaHeadroom = 1.25
)

// Report is the result of a check. Its measurements are those under Changes.
type Report struct {
	// Models lists the names that votes would carry.
	Models         []string `json:"models"`
	ResponseFormat string   `json:"response_format"`
	CallCount      int      `json:"call_count"`
	// Abstentions is indexed by reason.
	Abstentions map[string]int `json:"abstentions"`
	// ContextTokens is a lower bound unless ServerTruncates is set.
	ContextTokens        int   `json:"context_tokens"`
	ServerTruncates      bool  `json:"server_truncates"`
	MedianLatencyMs      int64 `json:"latency_p50_ms"`
	MaxLatencyMs         int64 `json:"latency_max_ms"`
	MeanPromptTokens     int   `json:"mean_prompt_tokens"`
	MeanCompletionTokens int   `json:"mean_completion_tokens"`
	RequiredQuota        Quota `json:"required_quota"`
	// Problems make the settings unusable as they are, and Warnings do not.
	Problems []string `json:"problems"`
	Warnings []string `json:"warnings"`
	// Changes holds keys of model.json, with nil for one to remove. Settings is the whole file with them.
	Changes  map[string]any `json:"changes"`
	Settings []byte         `json:"-"`
	// AnswerWindowMs belongs in the policy and Expiry in node.json. Each is zero unless the model needs a longer one.
	AnswerWindowMs int64  `json:"answer_window_ms,omitzero"`
	Expiry         string `json:"expiry,omitzero"`
}

// Quota is what one node needs for a load.
type Quota struct {
	ClaimsPerSecond   float64 `json:"claims_per_second"`
	RequestsPerMinute int     `json:"requests_per_minute"`
	TokensPerMinute   int     `json:"tokens_per_minute"`
	MaxConcurrency    int     `json:"max_concurrency"`
}

func appendDistinct(texts []string, text string) []string {
	if slices.Contains(texts, text) {
		return texts
	}
	return append(texts, text)
}

func (r *Report) addProblem(format string, arguments ...any) {
	r.Problems = appendDistinct(r.Problems, fmt.Sprintf(format, arguments...))
}

func (r *Report) addWarning(format string, arguments ...any) {
	r.Warnings = appendDistinct(r.Warnings, fmt.Sprintf(format, arguments...))
}

func (c *check) assessReplies() {
	r, abstentionCount := &c.report, 0
	r.ResponseFormat, r.CallCount, r.Abstentions = c.file.settings.ResponseFormat, len(c.samples), map[string]int{}
	for _, s := range c.samples {
		r.Models = appendDistinct(r.Models, s.reply.ModelName)
		r.MeanPromptTokens += s.reply.PromptTokenCount
		r.MeanCompletionTokens += s.reply.CompletionTokenCount
		if evaluation := voter.EvaluateReply(s.call, s.reply, s.err); evaluation.AbstentionReason != "" {
			abstentionCount++
			r.Abstentions[evaluation.AbstentionReason]++
			r.addWarning("a reply would not vote: %v", evaluation.Cause)
		}
	}
	r.MeanPromptTokens, r.MeanCompletionTokens = r.MeanPromptTokens/r.CallCount, r.MeanCompletionTokens/r.CallCount
	if 2*abstentionCount >= r.CallCount {
		r.addProblem("%d of %d replies would not vote", abstentionCount, r.CallCount)
	}
	if r.MeanPromptTokens == 0 {
		r.addWarning("the endpoint reports no usage, so tokens_per_minute is an estimate")
	}
}

func (c *check) assessContext(size model.ContextSize, measurementError error) {
	r, contextTokens := &c.report, c.file.settings.ContextTokens
	r.ContextTokens, r.ServerTruncates = size.TokenCount, size.IsLimit
	switch {
	case measurementError != nil:
		r.addWarning("the context may be larger, because its measurement failed: %v", measurementError)
	case size.TokenCount < model.MinContextTokens && (size.IsLimit || contextTokens == 0):
		r.addProblem("the endpoint's token counts and replies do not show its context; set context_tokens")
	case size.IsLimit && contextTokens > size.TokenCount:
		r.addProblem("context_tokens is %d, but the server truncated a prompt to %d tokens", contextTokens, size.TokenCount)
		fallthrough
	case contextTokens == 0:
		contextTokens, c.file.changes["context_tokens"] = size.TokenCount, size.TokenCount
	case size.TokenCount < min(contextTokens, model.MaxMeasuredTokens)/2:
		r.addWarning("context_tokens is %d, but only %d tokens are confirmed", contextTokens, size.TokenCount)
	}
	if contextTokens > 0 {
		size = model.ContextSize{TokenCount: contextTokens, IsLimit: true}
	}
	for _, s := range c.samples {
		if err := c.trial.CheckFit(size, s.call, s.reply); err != nil && s.err == nil {
			r.addProblem("claim %s: %v", s.call.Claim.ID, err)
			return
		}
	}
}

func (c *check) assessLatency() {
	r := &c.report
	slices.SortFunc(c.samples, func(a, b sample) int { return cmp.Compare(a.latency, b.latency) })
	maxLatency := c.samples[len(c.samples)-1].latency
	r.MedianLatencyMs, r.MaxLatencyMs = c.samples[len(c.samples)/2].latency.Milliseconds(), maxLatency.Milliseconds()
	window := c.Policy.GetAnswerWindow()
	if maxLatency > window {
		window = time.Duration(math.Ceil(latencyHeadroom*maxLatency.Seconds())) * time.Second
		r.AnswerWindowMs = window.Milliseconds()
	}
	// The expiry leaves time for a retry.
	expiry := 2 * window
	if expiry > deployment.DefaultExpiry {
		r.Expiry = expiry.String()
	}
	if timeout := c.file.settings.GetRequestTimeout(); timeout > 0 && timeout < maxLatency {
		r.addProblem("request_timeout_ms is %d, but a reply took %d ms", timeout.Milliseconds(), r.MaxLatencyMs)
		c.file.changes["request_timeout_ms"] = expiry.Milliseconds()
	}
}

func (c *check) assessQuota() {
	var meanTokenCount, meanSeconds float64
	for _, s := range c.samples {
		meanTokenCount += float64(c.trial.EstimateTokenCount(s.call)) / float64(len(c.samples))
		meanSeconds += s.latency.Seconds() / float64(len(c.samples))
	}
	computeLimit := func(key string, declared int, factor float64) int {
		required := int(math.Ceil(quotaHeadroom * c.ClaimsPerSecond * factor))
		if declared > 0 && declared < required {
			c.report.addWarning("%s is %d, but %v claims a second need %d", key, declared, c.ClaimsPerSecond, required)
		}
		return required
	}
	settings := &c.file.settings
	c.report.RequiredQuota = Quota{
		ClaimsPerSecond:   c.ClaimsPerSecond,
		RequestsPerMinute: computeLimit("requests_per_minute", settings.RequestsPerMinute, 60),
		TokensPerMinute:   computeLimit("tokens_per_minute", settings.TokensPerMinute, 60*math.Round(meanTokenCount)),
		MaxConcurrency:    computeLimit("max_concurrency", settings.MaxConcurrency, latencyHeadroom*meanSeconds),
	}
}
