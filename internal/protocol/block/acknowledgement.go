package block

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Acknowledgement is the statement of Signer that it has stored one block of each of Authors in
// Round. One signature covers all of them, so a round costs a quorum of signature checks and not
// a quorum for each block.
type Acknowledgement struct {
	Epoch   uint32
	Round   uint64
	Signer  int
	Authors replicaset.Set
	// Digests holds the 32-byte digests of the blocks in the order of their authors.
	Digests   []byte
	Signature []byte
}

// GetReference returns the acknowledged block of author, which must be in Authors.
func (a *Acknowledgement) GetReference(author int) Reference {
	index := (a.Authors & (1<<author - 1)).Count()
	return Reference{Round: a.Round, Author: author, Digest: [32]byte(a.Digests[index*sha256.Size:])}
}

// CoversBlock reports whether the acknowledgement names the block of reference.
func (a *Acknowledgement) CoversBlock(reference Reference) bool {
	return a.Authors.Contains(reference.Author) && a.GetReference(reference.Author) == reference
}

// Sign sets Signature.
func (a *Acknowledgement) Sign(membership *cluster.Membership, key ed25519.PrivateKey) {
	a.Signature = signing.Sign(key, signing.DomainAcknowledgement, membership.Origin, a.hashContent())
}

// HasValidSignature reports whether Signer has signed the acknowledgement in the epoch of membership.
func (a *Acknowledgement) HasValidSignature(membership *cluster.Membership) bool {
	return a.Epoch == membership.Epoch &&
		signing.VerifyReplicaMessage(membership.GetVoterKey(a.Signer), signing.BuildMessage(signing.DomainAcknowledgement, membership.Origin, a.hashContent()), a.Signature)
}

func (a *Acknowledgement) hashContent() [32]byte {
	buffer := binary.BigEndian.AppendUint32(make([]byte, 0, 512), a.Epoch)
	buffer = binary.BigEndian.AppendUint64(buffer, a.Round)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(a.Authors))
	return sha256.Sum256(append(buffer, a.Digests...))
}

// ToWire returns the protobuf form of the acknowledgement.
func (a *Acknowledgement) ToWire() *wire.Acknowledgement {
	return &wire.Acknowledgement{
		Epoch: a.Epoch, Round: a.Round, Signer: uint32(a.Signer), Authors: uint64(a.Authors), Digests: a.Digests, Signature: a.Signature,
	}
}

// ParseAcknowledgement checks the structure of message, but not its signature.
func ParseAcknowledgement(message *wire.Acknowledgement, replicaCount int) (*Acknowledgement, error) {
	authors := replicaset.Set(message.GetAuthors())
	switch {
	case authors == 0 || authors>>replicaCount != 0 || message.Signer >= uint32(replicaCount):
		return nil, fmt.Errorf("acknowledgement has signer %d and authors %#x in a committee of %d", message.GetSigner(), uint64(authors), replicaCount)
	case len(message.Digests) != authors.Count()*sha256.Size:
		return nil, fmt.Errorf("acknowledgement has %d bytes of digests for %d authors", len(message.Digests), authors.Count())
	case len(message.Signature) != ed25519.SignatureSize:
		return nil, fmt.Errorf("acknowledgement has a signature of %d bytes", len(message.Signature))
	}
	return &Acknowledgement{
		Epoch: message.Epoch, Round: message.Round, Signer: int(message.Signer), Authors: authors, Digests: message.Digests, Signature: message.Signature,
	}, nil
}

// RoundCertificate holds acknowledgements of one epoch and round.
type RoundCertificate []*Acknowledgement

// ParseRoundCertificate checks the structure of message, but no signature. The result is not empty.
func ParseRoundCertificate(message *wire.RoundCertificate, replicaCount int) (RoundCertificate, error) {
	// At worst, each block of the round has a quorum of acknowledgements of its own.
	count, maxCount := len(message.GetAcknowledgements()), replicaCount*cluster.ComputeQuorum(replicaCount)
	if count == 0 || count > maxCount {
		return nil, fmt.Errorf("round certificate has %d acknowledgements; expected 1 to %d", count, maxCount)
	}
	certificate := make(RoundCertificate, count)
	for index, element := range message.Acknowledgements {
		var err error
		if certificate[index], err = ParseAcknowledgement(element, replicaCount); err != nil {
			return nil, err
		}
		if element.Epoch != certificate[0].Epoch || element.Round != certificate[0].Round {
			return nil, fmt.Errorf("acknowledgement %d of a round certificate has another epoch or round than the first", index)
		}
	}
	return certificate, nil
}

// ToWire returns the protobuf form of the certificate.
func (c RoundCertificate) ToWire() *wire.RoundCertificate {
	message := &wire.RoundCertificate{}
	for _, acknowledgement := range c {
		message.Acknowledgements = append(message.Acknowledgements, acknowledgement.ToWire())
	}
	return message
}

// ListCertified returns the blocks that quorum distinct signers acknowledge. It checks no signature.
func (c RoundCertificate) ListCertified(quorum int) []Reference {
	var certified []Reference
	signers := map[Reference]replicaset.Set{}
	for _, acknowledgement := range c {
		for author := range acknowledgement.Authors.All() {
			reference := acknowledgement.GetReference(author)
			previous := signers[reference]
			signers[reference] = previous.With(acknowledgement.Signer)
			if previous.Count() == quorum-1 && !previous.Contains(acknowledgement.Signer) {
				certified = append(certified, reference)
			}
		}
	}
	return certified
}
