package scenario

import (
	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/checker"
)

// BuildPolicy returns the default policy with AnswerWindow, or nil if the scenario does not change that policy.
func (s *Scenario) BuildPolicy() (*checker.Policy, error) {
	if s.AnswerWindow == 0 {
		return nil, nil
	}
	var members map[string]any
	if err := json.Unmarshal(checker.GetDefaultPolicy().GetDocument(), &members); err != nil {
		return nil, err
	}
	members["answer_window_ms"] = max(s.AnswerWindow.Milliseconds(), 1)
	encoded, err := json.Marshal(members, json.Deterministic(true))
	if err != nil {
		return nil, err
	}
	return checker.ParsePolicy(encoded)
}
