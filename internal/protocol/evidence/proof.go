package evidence

import (
	"errors"
	"fmt"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// NewBlockHeader converts a complete protobuf header.
func NewBlockHeader(header *wire.BlockHeader) record.BlockHeader {
	return record.BlockHeader{
		Epoch: header.Epoch, Round: header.Round, Author: header.Author,
		Incarnation: header.Incarnation, Watermark: header.Watermark, ItemCount: header.ItemCount,
		ParentsDigest: header.ParentsDigest, PayloadRoot: header.PayloadRoot, Signature: header.Signature,
	}
}

// ConvertToWire is the inverse of NewBlockHeader.
func ConvertToWire(header *record.BlockHeader) *wire.BlockHeader {
	return &wire.BlockHeader{
		Epoch: header.Epoch, Round: header.Round, Author: header.Author,
		Incarnation: header.Incarnation, Watermark: header.Watermark, ItemCount: header.ItemCount,
		ParentsDigest: header.ParentsDigest, PayloadRoot: header.PayloadRoot, Signature: header.Signature,
	}
}

// NewVoteProof proves items[index] of the block that has header and items.
func NewVoteProof(header *wire.BlockHeader, items [][]byte, index int) record.VoteProof {
	return record.VoteProof{Header: NewBlockHeader(header), Item: items[index], Index: index, Proof: block.ProveItem(items, index)}
}

func verifyHeader(header *record.BlockHeader, replica int, membership *cluster.Membership) (block.Reference, error) {
	if int64(header.Author) != int64(replica) {
		return block.Reference{}, fmt.Errorf("the block's author is %d, not replica %d", header.Author, replica)
	}
	return block.VerifyHeader(ConvertToWire(header), membership)
}

// VerifyVote returns the vote in proof if replica signed it.
func VerifyVote(proof *record.VoteProof, replica int, membership *cluster.Membership) (*wire.Vote, error) {
	if _, err := verifyHeader(&proof.Header, replica, membership); err != nil {
		return nil, err
	}
	return openVote(proof)
}

// openVote returns the vote in proof, whose header is verified.
func openVote(proof *record.VoteProof) (*wire.Vote, error) {
	// A block's payload is an RFC 6962 tree, like the log.
	err := merklelog.VerifyInclusion(proof.Item, uint64(proof.Index), proof.Proof, uint64(proof.Header.ItemCount), [32]byte(proof.Header.PayloadRoot))
	if err != nil {
		return nil, fmt.Errorf("item is not in the signed payload: %w", err)
	}
	return decodeVote(proof.Item)
}

func decodeVote(encodedItem []byte) (*wire.Vote, error) {
	var item wire.Item
	if err := item.UnmarshalVT(encodedItem); err != nil {
		return nil, fmt.Errorf("decode item: %w", err)
	}
	if item.GetVote() == nil {
		return nil, errors.New("item is not a vote")
	}
	return item.GetVote(), nil
}
