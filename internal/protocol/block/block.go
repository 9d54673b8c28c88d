// Package block defines the signed vertex of the DAG and its acknowledgements. Validity depends only on the block and
// the keys of its epoch, so every node judges a block alike whatever its ledger state.
package block

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// MaxEncodedBytes bounds a whole block.
	MaxEncodedBytes = 2 << 20
	// MaxPayloadBytes bounds the items of an honest block; it leaves space for the framing.
	MaxPayloadBytes = 1 << 20
	// MaxItemBytes bounds one item of an honest block, so that it fits the budget of an author without refunds.
	MaxItemBytes = 192 << 10
	// MaxItemCount bounds the items of one block.
	MaxItemCount = 16384
	// MaxParentRounds bounds the distance in rounds from a block to its parents.
	MaxParentRounds = 256
	// maxFieldCount covers the header, the parents and the items of any valid block.
	maxFieldCount = MaxItemCount + 16
)

// Block is a verified block. It is immutable.
type Block struct {
	Reference
	Epoch       uint32
	Incarnation uint64
	Watermark   uint64
	// Parents[i] holds the authors of the parents in round Round-1-i. A parent needs no digest,
	// because at most one block of an author and round is ever certified.
	Parents []replicaset.Set
	Items   [][]byte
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
	Parents     []replicaset.Set
	Items       [][]byte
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

	signed.Encoded = wire.Encode(signed.buildMessage())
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
	// wire.CheckBounds would refuse some encodings that nodes of earlier releases acknowledge.
	fieldCount := wire.CountFields(encoded, maxFieldCount)
	if fieldCount > maxFieldCount {
		return nil, fmt.Errorf("block is malformed or has more than %d fields", maxFieldCount)
	}
	message := wire.Block{Items: make([][]byte, 0, fieldCount)}
	if err := message.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, fmt.Errorf("decode block: %w", err)
	}
	if message.Header == nil {
		return nil, errors.New("block has no header")
	}
	if len(message.Items) > MaxItemCount {
		return nil, fmt.Errorf("block has %d items; the limit is %d", len(message.Items), MaxItemCount)
	}
	if len(message.ParentAuthors) > MaxParentRounds {
		return nil, fmt.Errorf("block has parents in %d rounds; the limit is %d", len(message.ParentAuthors), MaxParentRounds)
	}
	parents := make([]replicaset.Set, len(message.ParentAuthors))
	for index, authors := range message.ParentAuthors {
		parents[index] = replicaset.Set(authors)
	}
	decoded := newBlock(message.Header, parents, message.Items)
	// The signature covers only the decoded values, so a relay could add anything else.
	if size := decoded.buildMessage().SizeVT(); len(encoded) != size {
		return nil, fmt.Errorf("block has %d bytes; its content has %d", len(encoded), size)
	}
	decoded.Encoded = encoded
	return decoded, nil
}

// buildMessage returns the protobuf form of b, without the header fields that a receiver computes.
func (b *Block) buildMessage() *wire.Block {
	message := &wire.Block{Items: b.Items, Header: &wire.BlockHeader{
		Epoch: b.Epoch, Round: b.Round, Author: b.Header.Author,
		Incarnation: b.Incarnation, Watermark: b.Watermark, Signature: b.Header.Signature,
	}}
	for _, authors := range b.Parents {
		message.ParentAuthors = append(message.ParentAuthors, uint64(authors))
	}
	return message
}

func hashParents(parents []replicaset.Set) []byte {
	buffer := make([]byte, 0, 64)
	for _, authors := range parents {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(authors))
	}
	digest := sha256.Sum256(buffer)
	return digest[:]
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

func newBlock(partial *wire.BlockHeader, parents []replicaset.Set, items [][]byte) *Block {
	payloadRoot := hashItems(items)
	header := &wire.BlockHeader{
		Epoch:         partial.Epoch,
		Round:         partial.Round,
		Author:        partial.Author,
		Incarnation:   partial.Incarnation,
		Watermark:     partial.Watermark,
		Signature:     append([]byte(nil), partial.Signature...),
		ParentsDigest: hashParents(parents),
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
	case !signing.VerifyReplicaMessage(membership.Keys[header.Author], signing.BuildMessage(signing.DomainBlock, membership.Origin, HashContent(header)), header.Signature):
		return fmt.Errorf("block of round %d has no valid signature of replica %d", header.Round, header.Author)
	}
	return nil
}

// checkParents allows a block without parents in any round, because only consensus knows the first
// round of its DAG.
func (b *Block) checkParents(membership *cluster.Membership) error {
	if uint64(len(b.Parents)) >= b.Round {
		return fmt.Errorf("block of round %d has parents in %d rounds", b.Round, len(b.Parents))
	}
	for _, authors := range b.Parents {
		if authors&^membership.GetVoters() != 0 {
			return fmt.Errorf("parent authors %#x exceed the committee of %d", uint64(authors), membership.GetVoterCount())
		}
	}
	if len(b.Parents) > 0 && b.Parents[0].Count() < membership.GetQuorum() {
		return fmt.Errorf("block has %d parents in the previous round; a quorum is %d", b.Parents[0].Count(), membership.GetQuorum())
	}
	return nil
}
