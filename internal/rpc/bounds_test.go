package rpc

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/lorvane/quorate/internal/protocol/jsonbound"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	packageName protoreflect.FullName = "quorate.v1"
	// smallMessageBytes is the largest max_message_bytes that replaces the bounds of the fields.
	smallMessageBytes = 4096
)

func newMessage(t *testing.T, name protoreflect.FullName) proto.Message {
	messageType, err := protoregistry.GlobalTypes.FindMessageByName(name)
	require.NoError(t, err, name)
	return messageType.New().Interface()
}

// listTransmittedFields returns the fields of every message type that a method of any service can carry.
func listTransmittedFields(t *testing.T) (fields []protoreflect.FieldDescriptor) {
	var visitMessage func(message protoreflect.MessageDescriptor, path ...protoreflect.FullName)
	visitMessage = func(message protoreflect.MessageDescriptor, path ...protoreflect.FullName) {
		require.NotContains(t, path, message.FullName(), "a recursive message type has no bound on its depth")
		path = append(slices.Clip(path), message.FullName())
		for index := range message.Fields().Len() {
			field := message.Fields().Get(index)
			if !slices.Contains(fields, field) {
				fields = append(fields, field)
			}
			if encoded := wire.FindEncodedMessage(field); encoded != nil {
				visitMessage(encoded, path...)
			} else if field.Message() != nil {
				visitMessage(field.Message(), path...)
			}
		}
	}
	protoregistry.GlobalFiles.RangeFilesByPackage(packageName, func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			methods := file.Services().Get(serviceIndex).Methods()
			for index := range methods.Len() {
				visitMessage(methods.Get(index).Input())
				visitMessage(methods.Get(index).Output())
			}
		}
		return true
	})
	require.Greater(t, len(fields), 200)
	return fields
}

func TestEveryMessageIsBounded(t *testing.T) {
	for _, field := range listTransmittedFields(t) {
		messageBytes := wire.GetBound(field.ContainingMessage(), wire.E_MaxMessageBytes)
		isSmall := messageBytes > 0 && messageBytes <= smallMessageBytes
		assert.False(t, field.IsMap(), "%s is a map; use a repeated field", field.FullName())
		if field.IsList() && !isSmall {
			assert.Positive(t, wire.GetBound(field, wire.E_MaxElements), "%s needs [(max_elements) = N]", field.FullName())
		}
		switch field.Kind() {
		case protoreflect.BytesKind, protoreflect.StringKind:
			assert.True(t, isSmall || wire.GetBound(field, wire.E_MaxBytes) > 0, "%s needs [(max_bytes) = N]", field.FullName())
		case protoreflect.FloatKind, protoreflect.DoubleKind:
			assert.Positive(t, proto.GetExtension(field.Options(), wire.E_MaxValue), "%s needs [(max_value) = N]", field.FullName())
			assert.False(t, field.IsList(), "max_value does not apply to the elements of %s", field.FullName())
		}
	}
}

func encodeField(number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), content)
}

func TestEveryBoundIsEnforced(t *testing.T) {
	for _, field := range listTransmittedFields(t) {
		message := newMessage(t, field.ContainingMessage().FullName())
		// requireLimit checks that encode(limit) passes, unless the whole message is too large, and that encode(limit+1) fails.
		requireLimit := func(limit int, encode func(count int) []byte) {
			if limit == 0 {
				return
			}
			if encoded := encode(limit); len(encoded) <= wire.GetMaxBytes(message) {
				if _, err := wire.CheckBounds(encoded, message); err != nil {
					require.ErrorContains(t, err, "would decode to", field.FullName())
				}
			}
			_, err := wire.CheckBounds(encode(limit+1), message)
			require.Error(t, err, field.FullName())
			require.NotContains(t, err.Error(), "would decode to", field.FullName())
		}
		requireLimit(wire.GetBound(field, wire.E_MaxBytes), func(count int) []byte { return encodeField(field.Number(), make([]byte, count)) })
		requireLimit(wire.GetBound(field, wire.E_MaxElements), func(count int) []byte {
			switch {
			case !field.IsPacked():
				return bytes.Repeat(encodeField(field.Number(), nil), count)
			case field.Kind() == protoreflect.Fixed64Kind:
				count *= 8
			}
			return encodeField(field.Number(), make([]byte, count))
		})
		if maxValueCount := wire.GetBound(field, wire.E_MaxJsonValues); maxValueCount > 0 {
			requireLimit(maxValueCount, func(count int) []byte {
				return encodeField(field.Number(), []byte("["+strings.Repeat("0,", count-2)+"0]"))
			})
			requireLimit(jsonbound.MaxDepth, func(depth int) []byte {
				return encodeField(field.Number(), []byte(strings.Repeat("[", depth)+strings.Repeat("]", depth)))
			})
		}
	}
}

func TestEncodingsThatEvadeBoundsAreRefused(t *testing.T) {
	emptyReceipts := wire.Encode(&wire.BatchReceipt{Receipts: slices.Repeat([]*wire.Receipt{{}}, 1000)})
	for expected, encoded := range map[string][]byte{
		"would decode to":         bytes.Repeat(encodeField(1, emptyReceipts), 1000),
		"bytes of unknown fields": bytes.Repeat(encodeField(1000, nil), 1000),
		"epoch: 2 elements":       bytes.Repeat(wire.Encode(&wire.Notification{Epoch: 1}), 2),
		"malformed":               protowire.AppendTag(protowire.AppendTag(nil, 1000, protowire.StartGroupType), 1000, protowire.EndGroupType),
		"NaN is not from 0 to 1":  wire.Encode(&wire.Notification{ShardRebuildProgress: new(float32(math.NaN()))}),
		"not valid UTF-8":         wire.Encode(&wire.Notification{Receipts: []*wire.BatchReceipt{{Receipts: []*wire.Receipt{{Detail: "\xff"}}}}}),
	} {
		_, err := wire.CheckBounds(encoded, &wire.Notification{})
		require.ErrorContains(t, err, expected)
	}
	_, err := wire.CheckBounds(bytes.Repeat(encodeField(1, []byte{1}), 2), &wire.QueueResponse{})
	require.ErrorContains(t, err, "not packed in one field")
}

// These are the honest messages with the most elements for their size.
func TestDensestHonestMessagesPass(t *testing.T) {
	admitted := &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_ADMITTED}
	for _, message := range []proto.Message{
		&wire.Notification{Receipts: slices.Repeat([]*wire.BatchReceipt{{Session: 1, Receipts: slices.Repeat([]*wire.Receipt{admitted}, 2047)}}, 5)},
		&wire.Notification{Receipts: slices.Repeat([]*wire.BatchReceipt{{Session: 1, BatchNumber: 1, CommitIndex: 1, Receipts: []*wire.Receipt{admitted}}}, 8192)},
		&wire.LookupResponse{States: slices.Repeat([]*wire.ClaimState{{}}, 4096)},
		&wire.ListShardsResponse{Segments: slices.Repeat([]*wire.ShardSummary{{Segment: 1}}, 16384)},
		&wire.SyncRequest{CertifiedAuthors: make([]uint64, 65536), HeldAuthors: make([]uint64, 65536)},
	} {
		encoded, err := proto.Marshal(message)
		require.NoError(t, err)
		_, err = wire.CheckBounds(encoded, message)
		require.NoError(t, err)
	}
}
