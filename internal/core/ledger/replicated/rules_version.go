package replicated

import (
	"errors"
	"fmt"

	"github.com/lorvane/quorate/internal/core/rules"
)

// ErrUnsupportedRules means that the log has activated a rules version that this release lacks.
var ErrUnsupportedRules = errors.New("install a newer release of quorate and restart the node")

// GetRules returns the rules that the next admission pins.
func (s *State) GetRules() *rules.Definition {
	return rules.GetNearestDefinition(s.RulesVersion)
}

// CheckRulesVersion returns ErrUnsupportedRules if version is newer than this release.
func CheckRulesVersion(version uint32) error {
	if version > rules.LatestVersion {
		return fmt.Errorf("the committee has activated rules version %d, and this release supports up to version %d: %w",
			version, rules.LatestVersion, ErrUnsupportedRules)
	}
	return nil
}
