package checker

import (
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

const (
	defaultReleaseTimeout = 4 * time.Hour
	minReleaseTimeout     = time.Second
	maxReleaseTimeout     = 365 * 24 * time.Hour
	noReleaseTimeout      = `"never"`
)

func parseReleaseTimeout(value jsontext.Value) (time.Duration, error) {
	var milliseconds int64
	switch {
	case value == nil:
		return defaultReleaseTimeout, nil
	case string(value) == noReleaseTimeout:
		return 0, nil
	case json.Unmarshal(value, &milliseconds) != nil || milliseconds < minReleaseTimeout.Milliseconds() || milliseconds > maxReleaseTimeout.Milliseconds():
		return 0, newKeyError("release_timeout_ms", " must be %s or an integer between %d and %d, got %.32s",
			noReleaseTimeout, minReleaseTimeout.Milliseconds(), maxReleaseTimeout.Milliseconds(), value)
	}
	return time.Duration(milliseconds) * time.Millisecond, nil
}

// GetReleaseTimeout returns the ordering time after which a commit stops waiting for missing ballots, or 0 if it never does.
func (p *Policy) GetReleaseTimeout() time.Duration { return p.releaseTimeout }

// DeclaresReleaseTimeout reports whether the document has the member release_timeout_ms, which needs rules version 5.
func (p *Policy) DeclaresReleaseTimeout() bool { return p.definition.ReleaseTimeout != nil }
