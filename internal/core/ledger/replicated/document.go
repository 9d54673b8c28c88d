package replicated

import (
	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/internal/protocol/jsonbound"
)

// DecodeDocument decodes the JSON of an item whose bytes the block's author may have chosen, and charges its time.
func (s *State) DecodeDocument(encoded []byte, target any) error {
	limits := &s.GetRules().Voting
	if !limits.ChecksItemBounds {
		return json.Unmarshal(encoded, target, json.RejectUnknownMembers(true))
	}
	s.ReplayMicroseconds += uint64(len(encoded)) / limits.DocumentBytesPerMicrosecond
	if _, err := jsonbound.Check(encoded, len(encoded)); err != nil {
		return err
	}
	return jsonbound.Unmarshal(encoded, target, json.RejectUnknownMembers(true))
}

// ExceedsDocumentBudget reports whether an author that has wasted wastedMicroseconds on documents may not have
// a further one of byteCount bytes decoded. An author without waste always may.
func (s *State) ExceedsDocumentBudget(wastedMicroseconds uint64, byteCount int) bool {
	limits := &s.GetRules().Voting
	return limits.MaxDocumentMicroseconds > 0 && wastedMicroseconds > 0 &&
		wastedMicroseconds+uint64(byteCount)/limits.DocumentBytesPerMicrosecond > limits.MaxDocumentMicroseconds
}
