package model

import "context"

// Trial is a Model with fixed settings that does not check whether a prompt fits. Its replies must not vote.
type Trial struct {
	endpoint *endpoint
	search   contextSearch
}

// OpenTrial resolves the relative paths of settings as if they were the content of the file at path.
func OpenTrial(path string, settings Settings) (*Trial, error) {
	config, err := completeConfiguration(path, settings)
	if err != nil {
		return nil, err
	}
	opened, err := newEndpoint(config, newHTTPClient(), true)
	return &Trial{endpoint: opened}, err
}

// Ask implements Model.
func (t *Trial) Ask(ctx context.Context, call Call) (Reply, error) {
	reply, _, err := t.endpoint.requestCompletion(ctx, call)
	return reply, err
}

// EstimateTokenCount implements Metered.
func (t *Trial) EstimateTokenCount(call Call) int { return t.endpoint.estimateCharge(call) }

// MeasureContext measures as a node without context_tokens does. After an error, another call continues the measurement.
func (t *Trial) MeasureContext(ctx context.Context) (size ContextSize, err error) {
	for err == nil && !t.search.isDone {
		err = t.search.sendNextPadding(ctx, t.endpoint)
	}
	return t.search.size, err
}

// CheckFit returns the error with which a node that knows size would discard reply, the answer to call.
func (t *Trial) CheckFit(size ContextSize, call Call, reply Reply) error {
	return size.checkFit(measureExchange(t.endpoint.countPromptBytes(call), reply))
}
