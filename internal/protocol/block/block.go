// Package block defines the signed vertex of the DAG. Validity depends only on the block and
// the keys of its epoch, so every node judges a block alike whatever its ledger state.
package block

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// MaxEncodedBytes bounds a whole block.
	MaxEncodedBytes = 2 << 20
	// MaxPayloadBytes bounds the items of an honest block; it leaves space for the framing.
	MaxPayloadBytes = 1 << 20
	// MaxItemCount bounds the items of one block.
	MaxItemCount = 16384
	// MaxParentsPerReplica times the committee size bounds the parents of one block.
	MaxParentsPerReplica = 4
	// maxFieldCount covers the header, the parents and the items of any valid block.
	maxFieldCount = MaxItemCount + 1024
)

// Block is a verified block. It is immutable.
type Block struct {
	Reference
	Epoch       uint32
	Incarnation uint64
	Watermark   uint64
	Parents     []Reference
	Items       [][]byte
	// Header is complete: it verifies without the rest of the block.
	Header *wire.BlockHeader
	// Encoded is what Parse accepts. Items point into it.
	Encoded []byte
}

// Draft is the content of a block before it is signed.
type Draft struct {
	Round       uint64
	Author      int
	Incarnation uint64
	Watermark   uint64
	// Parents must be sorted by Reference.Compare.
	Parents []Reference
	Items   [][]byte
}

// Sign returns the block of draft in the epoch of membership. It does not check the draft.
func Sign(draft Draft, membership *cluster.Membership, key ed25519.PrivateKey) *Block {
	header := &wire.BlockHeader{
		Epoch:       membership.Epoch,
		Round:       draft.Round,
		Author:      uint32(draft.Author),
		Incarnation: draft.Incarnation,
		Watermark:   draft.Watermark,
	}
	signed := newBlock(header, draft.Parents, draft.Items)
	header.Signature = signing.Sign(key, signing.DomainBlock, membership.Origin, HashContent(signed.Header))
	signed.Header.Signature = header.Signature
	signed.Reference = ComputeReference(signed.Header)

	message := &wire.Block{Header: header, Items: draft.Items}
	for _, parent := range draft.Parents {
		message.Parents = append(message.Parents, parent.ToWire())
	}
	signed.Encoded = wire.Encode(message)
	return signed
}

// Parse decodes a block and checks its structure and signature. The block keeps encoded, which
// the caller must not modify.
func Parse(encoded []byte, membership *cluster.Membership) (*Block, error) {
	parsed, err := Decode(encoded)
	if err != nil {
		return nil, err
	}
	if err := parsed.Verify(membership); err != nil {
		return nil, err
	}
	return parsed, nil
}

// Verify checks the parents and the signature of a decoded block.
func (b *Block) Verify(membership *cluster.Membership) error {
	if err := b.checkParents(membership); err != nil {
		return err
	}
	return verifySignature(b.Header, membership)
}

// Decode is Parse without Verify.
func Decode(encoded []byte) (*Block, error) {
	if len(encoded) > MaxEncodedBytes {
		return nil, fmt.Errorf("block has %d bytes; the limit is %d", len(encoded), MaxEncodedBytes)
	}
	if !wire.HasAtMostFields(encoded, maxFieldCount) {
		return nil, fmt.Errorf("block is malformed or has more than %d fields", maxFieldCount)
	}
	var message wire.Block
	if err := message.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, fmt.Errorf("decode block: %w", err)
	}
	if message.Header == nil {
		return nil, errors.New("block has no header")
	}
	if len(message.Items) > MaxItemCount {
		return nil, fmt.Errorf("block has %d items; the limit is %d", len(message.Items), MaxItemCount)
	}
	parents := make([]Reference, len(message.Parents))
	for index, parent := range message.Parents {
		var err error
		if parents[index], err = ParseReference(parent); err != nil {
			return nil, err
		}
	}
	decoded := newBlock(message.Header, parents, message.Items)
	// The signature covers only the decoded values, so a relay could add anything else.
	if size := decoded.computeEncodedSize(); len(encoded) != size {
		return nil, fmt.Errorf("block has %d bytes; its content has %d", len(encoded), size)
	}
	decoded.Encoded = encoded
	return decoded, nil
}

// computeEncodedSize returns the length of the encoding that Sign makes of b.
func (b *Block) computeEncodedSize() int {
	header := wire.BlockHeader{
		Epoch: b.Epoch, Round: b.Round, Author: b.Header.Author,
		Incarnation: b.Incarnation, Watermark: b.Watermark, Signature: b.Header.Signature,
	}
	size := (&wire.Block{Header: &header, Items: b.Items}).SizeVT()
	for _, parent := range b.Parents {
		size += (&wire.Block{Parents: []*wire.BlockReference{parent.ToWire()}}).SizeVT()
	}
	return size
}

// VerifyHeader checks the signature of a complete header and returns its block's reference.
func VerifyHeader(header *wire.BlockHeader, membership *cluster.Membership) (Reference, error) {
	if len(header.GetParentsDigest()) != sha256.Size || len(header.GetPayloadRoot()) != sha256.Size {
		return Reference{}, errors.New("block header lacks a 32-byte parents_digest or payload_root")
	}
	return ComputeReference(header), verifySignature(header, membership)
}

// ComputeReference returns the reference of a complete header without verifying it.
//
// The digest covers the signature, because the ledger copies signatures into its archive and its
// log, and an author can make many valid signatures of one content.
func ComputeReference(header *wire.BlockHeader) Reference {
	content := HashContent(header)
	buffer := append(append(make([]byte, 0, sha256.Size+ed25519.SignatureSize), content[:]...), header.Signature...)
	return Reference{Round: header.Round, Author: int(header.Author), Digest: sha256.Sum256(buffer)}
}

// HashContent returns the digest that the author of a complete header signs.
func HashContent(header *wire.BlockHeader) [32]byte {
	buffer := make([]byte, 0, 128)
	buffer = binary.BigEndian.AppendUint32(buffer, header.Epoch)
	buffer = binary.BigEndian.AppendUint64(buffer, header.Round)
	buffer = binary.BigEndian.AppendUint32(buffer, header.Author)
	buffer = binary.BigEndian.AppendUint64(buffer, header.Incarnation)
	buffer = binary.BigEndian.AppendUint64(buffer, header.Watermark)
	buffer = binary.BigEndian.AppendUint32(buffer, header.ItemCount)
	buffer = append(append(buffer, header.ParentsDigest...), header.PayloadRoot...)
	return sha256.Sum256(buffer)
}

func newBlock(partial *wire.BlockHeader, parents []Reference, items [][]byte) *Block {
	payloadRoot := hashItems(items)
	header := &wire.BlockHeader{
		Epoch:         partial.Epoch,
		Round:         partial.Round,
		Author:        partial.Author,
		Incarnation:   partial.Incarnation,
		Watermark:     partial.Watermark,
		Signature:     append([]byte(nil), partial.Signature...),
		ParentsDigest: hashReferences(parents),
		PayloadRoot:   payloadRoot[:],
		ItemCount:     uint32(len(items)),
	}
	return &Block{
		Reference:   ComputeReference(header),
		Epoch:       header.Epoch,
		Incarnation: header.Incarnation,
		Watermark:   header.Watermark,
		Parents:     parents,
		Items:       items,
		Header:      header,
	}
}

func verifySignature(header *wire.BlockHeader, membership *cluster.Membership) error {
	switch {
	case header.Epoch != membership.Epoch:
		return fmt.Errorf("block is of epoch %d, not %d", header.Epoch, membership.Epoch)
	case header.Author >= uint32(membership.GetSize()):
		return fmt.Errorf("block author %d is not a replica", header.Author)
	case !signing.Verify(membership.Keys[header.Author], signing.DomainBlock, membership.Origin, HashContent(header), header.Signature):
		return fmt.Errorf("block of round %d has no valid signature of replica %d", header.Round, header.Author)
	}
	return nil
}

func (b *Block) checkParents(membership *cluster.Membership) error {
	if b.Round == 0 {
		return errors.New("block has round 0")
	}
	if limit := MaxParentsPerReplica * membership.GetSize(); len(b.Parents) > limit {
		return fmt.Errorf("block has %d parents; the limit is %d", len(b.Parents), limit)
	}
	previousRoundCount := 0
	var last Reference
	for index, parent := range b.Parents {
		if parent.Round == 0 || parent.Round >= b.Round || parent.Author >= membership.GetSize() {
			return fmt.Errorf("parent %d has round %d and author %d in a block of round %d", index, parent.Round, parent.Author, b.Round)
		}
		if parent.Round < last.Round || parent.Round == last.Round && parent.Author <= last.Author {
			return fmt.Errorf("parent %d is out of order or repeats an author and round", index)
		}
		if parent.Round == b.Round-1 {
			previousRoundCount++
		}
		last = parent
	}
	if b.Round > 1 && previousRoundCount < membership.GetQuorum() {
		return fmt.Errorf("block has %d parents in the previous round; a quorum is %d", previousRoundCount, membership.GetQuorum())
	}
	return nil
}
