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

// exceedsDocumentBudget reports whether an author that has wasted wastedMicroseconds on documents may not have
// a further one of byteCount bytes decoded. An author without waste always may.
func (e *execution) exceedsDocumentBudget(wastedMicroseconds uint64, byteCount int) bool {
	limits := &e.GetRules().Voting
	return limits.MaxDocumentMicroseconds > 0 && wastedMicroseconds > 0 &&
		wastedMicroseconds+uint64(byteCount)/limits.DocumentBytesPerMicrosecond > limits.MaxDocumentMicroseconds
}
