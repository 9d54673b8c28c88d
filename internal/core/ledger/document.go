package ledger

import (
	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/internal/protocol/jsonbound"
)

// decodeDocument decodes the JSON of an item whose bytes the block's author may have chosen, and charges its time.
func (e *execution) decodeDocument(encoded []byte, target any) error {
	limits := &e.GetRules().Voting
	if !limits.ChecksItemBounds {
		return json.Unmarshal(encoded, target, json.RejectUnknownMembers(true))
	}
	e.state.ReplayMicroseconds += uint64(len(encoded)) / limits.DocumentBytesPerMicrosecond
	if _, err := jsonbound.Check(encoded, len(encoded)); err != nil {
		return err
	}
	return jsonbound.Unmarshal(encoded, target, json.RejectUnknownMembers(true))
}
