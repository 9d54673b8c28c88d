package legacy

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/planetscale/vtprotobuf/protohelpers"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// HasVersion5CommandMember reports whether a node of rules version 4 fails to decode command, which this release has decoded.
// Such a node ignores the command without charging for its signatures, so every node must do that until version 5 is active.
func (e *Executor) HasVersion5CommandMember(command []byte) bool {
	var members map[string]jsontext.Value
	if e.state.GetRules().Histories.HasFinalization || json.Unmarshal(command, &members) != nil {
		return false
	}
	for _, name := range []string{"sequence", "action", "replica", "verifier_key", "address", "name", "public_key", "policy", "rules_version", "horizon", "admins"} {
		delete(members, name)
	}
	return len(members) > 0
}

// HasUnsupportedContext reports whether the history context of an accusation has a member that the
// active rules lack. A node of an earlier release cannot decode that accusation, so all must ignore it.
func (e *Executor) HasUnsupportedContext(accusation []byte) bool {
	var members struct {
		Facts struct {
			History struct {
				Resolution jsontext.Value `json:"resolution"`
			} `json:"history"`
		} `json:"facts"`
	}
	return !e.state.GetRules().Histories.HasHolds && (json.Unmarshal(accusation, &members) != nil || members.Facts.History.Resolution != nil)
}

// reportFieldVersions maps the number of each later field of a report to the first rules version that has it.
var reportFieldVersions = map[int32]uint32{
	10: 5, // behind
	20: 3, // admission_limit
	21: 3, // wait_watermark
	22: 5, // bulk_admission_limit
}

// RemoveUnsupportedFields removes from a decodable report the fields that the active rules lack. A node of an
// earlier release skips them, whereas the decoder would refuse the whole report if one has another wire type.
func (e *Executor) RemoveUnsupportedFields(encoded []byte) []byte {
	number, _, tagLength := protowire.ConsumeTag(encoded)
	if number != wire.ReportFieldNumber || e.state.GetRules().Version >= 5 {
		return encoded
	}
	var supported []byte
	for content, _ := protowire.ConsumeBytes(encoded[tagLength:]); len(content) > 0; {
		// The decoder accepts tags that protowire refuses, and keeps 32 bits of their field numbers.
		fieldLength, err := protohelpers.Skip(content)
		if err != nil || fieldLength > len(content) {
			return encoded
		}
		var tag uint64
		for index, isContinued := 0, true; isContinued; index++ {
			tag, isContinued = tag|uint64(content[index]&0x7f)<<(7*index), content[index] >= 0x80
		}
		if reportFieldVersions[int32(tag>>3)] <= e.state.GetRules().Version {
			supported = append(supported, content[:fieldLength]...)
		}
		content = content[fieldLength:]
	}
	return protowire.AppendBytes(encoded[:tagLength:tagLength], supported)
}

// HasUnsupportedMember reports whether a request has a member that the active rules lack, with any value.
func (e *Executor) HasUnsupportedMember(request []byte) bool {
	var members map[string]jsontext.Value
	return !e.state.GetRules().Histories.HasHolds && (json.Unmarshal(request, &members) != nil || members["action"] != nil || members["allow_decrease"] != nil)
}
