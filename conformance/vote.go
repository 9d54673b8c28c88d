package main

import (
	"encoding/binary"
	"errors"
	"fmt"
)

type header struct {
	Epoch         int    `json:"epoch"`
	Round         uint64 `json:"round,string"`
	Author        int    `json:"author"`
	Incarnation   uint64 `json:"incarnation,string"`
	Watermark     uint64 `json:"watermark,string"`
	ItemCount     int    `json:"item_count"`
	ParentsDigest []byte `json:"parents_digest"`
	PayloadRoot   []byte `json:"payload_root"`
	Signature     []byte `json:"signature"`
}

type voteProof struct {
	Header header   `json:"header"`
	Item   []byte   `json:"item"`
	Index  int      `json:"index"`
	Proof  [][]byte `json:"proof"`
}

// vote is a decoded vote. An abstention has an empty verdict.
type vote struct {
	answer
	subject           []byte
	rationaleDigest   []byte
	ordinal           uint64
	firstBallotDigest []byte
}

func (h *header) encodeSignedMessage(origin string) string {
	headerDigest := hashParts(encodeUint32(h.Epoch), encodeUint64(h.Round), encodeUint32(h.Author), encodeUint64(h.Incarnation),
		encodeUint64(h.Watermark), encodeUint32(h.ItemCount), h.ParentsDigest, h.PayloadRoot)
	return "quorate block v1\x00" + origin + "\x00" + string(headerDigest[:])
}

func (v *verifier) verifyHeader(h *header, replica int, keysByEpoch [][]string) error {
	if h.Author != replica || replica < 0 || h.Epoch < 0 || h.Epoch >= len(keysByEpoch) || replica >= len(keysByEpoch[h.Epoch]) ||
		!verifySignature(keysByEpoch[h.Epoch][replica], []byte(h.encodeSignedMessage(v.origin)), h.Signature) {
		return fmt.Errorf("header of round %d is not signed by replica %d in epoch %d", h.Round, replica, h.Epoch)
	}
	return nil
}

func (v *verifier) verifyVote(p *voteProof, replica int, keysByEpoch [][]string) (*vote, error) {
	if err := errors.Join(v.verifyHeader(&p.Header, replica, keysByEpoch),
		verifyInclusion(p.Item, p.Index, p.Header.ItemCount, p.Proof, p.Header.PayloadRoot)); err != nil {
		return nil, err
	}
	var encodedVote []byte
	itemErr := visitFields(p.Item, func(fieldNumber, _ uint64, data []byte) {
		if fieldNumber == 1 {
			encodedVote = data
		}
	})
	decoded := &vote{}
	voteErr := visitFields(encodedVote, func(fieldNumber, integer uint64, data []byte) {
		switch fieldNumber {
		case 1:
			decoded.subject = data
		case 2:
			decoded.Verdict = []string{"", "approve", "deny", "unknown"}[min(integer, 3)]
		case 3:
			decoded.PayoutCents = int64(integer)
		case 4:
			decoded.ReasonCodes = append(decoded.ReasonCodes, string(data))
		case 7:
			decoded.rationaleDigest = data
		case 9:
			decoded.ordinal = integer
		case 10:
			decoded.firstBallotDigest = data
		}
	})
	if itemErr != nil || voteErr != nil || len(decoded.subject) != len(digest{}) {
		return nil, fmt.Errorf("item %x is not a vote", p.Item)
	}
	return decoded, nil
}

// visitFields calls visit for each varint, fixed64 and length-delimited field of a protobuf message.
func visitFields(message []byte, visit func(fieldNumber, integer uint64, data []byte)) error {
	errMalformed := errors.New("malformed protobuf message")
	for len(message) > 0 {
		tag, tagLength := binary.Uvarint(message)
		if tagLength <= 0 {
			return errMalformed
		}
		message = message[tagLength:]
		integer, integerLength := binary.Uvarint(message)
		var dataLength uint64
		switch wireType := tag & 7; {
		case wireType == 1:
			integerLength, dataLength = 0, 8
		case wireType == 2 && integerLength > 0:
			dataLength = integer
		case wireType != 0 || integerLength <= 0:
			return errMalformed
		}
		message = message[integerLength:]
		if dataLength > uint64(len(message)) {
			return errMalformed
		}
		visit(tag>>3, integer, message[:dataLength])
		message = message[dataLength:]
	}
	return nil
}
