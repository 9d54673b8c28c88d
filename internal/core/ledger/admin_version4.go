package ledger

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// hasVersion5CommandMember reports whether a node of rules version 4 fails to decode command, which this release has decoded.
// Such a node ignores the command without charging for its signatures, so every node must do that until version 5 is active.
func (l *Ledger) hasVersion5CommandMember(command []byte) bool {
	var members map[string]jsontext.Value
	if l.GetRules().Histories.HasFinalization || json.Unmarshal(command, &members) != nil {
		return false
	}
	for _, name := range []string{"sequence", "action", "replica", "verifier_key", "address", "name", "public_key", "policy", "rules_version", "horizon", "admins"} {
		delete(members, name)
	}
	return len(members) > 0
}
