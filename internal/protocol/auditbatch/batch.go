// Package auditbatch converts between audit bundles and wire.CompactAudits, which has their votes in binary form.
package auditbatch

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/jsonbound"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const (
	// MaxAuditCount is the bound of wire.CompactAuditsRequest.RecordIndexes.
	MaxAuditCount = 16
	// A batch ends once it has targetBytes. With one more audit of maxAuditBytes, it is within the bound of wire.CompactAudits.
	targetBytes, maxAuditBytes = 256 << 10, 512 << 10
	// maxItemBytes is the bound of wire.CompactVote.Item.
	maxItemBytes = 32 << 10
)

// IsOversized reports whether vote is late and larger than any that the ledger orders. Only its author's signature covers it.
func IsOversized(vote verify.AuditVote) bool { return vote.Late && len(vote.Proof.Item) > maxItemBytes }

// bundleDocument is a bundle without the members that have a binary form, or that the client has from the log.
type bundleDocument struct {
	*verify.AuditBundle
	Policy      struct{} `json:"policy,omitzero"`
	Votes       struct{} `json:"votes,omitzero"`
	SecondVotes struct{} `json:"second_votes,omitzero"`
	Result      struct{} `json:"result,omitzero"`
}

// Build answers request. readBundle returns nil for a record whose audit the batch must omit.
func Build(request *wire.CompactAuditsRequest, readBundle func(recordIndex uint64) (*verify.AuditBundle, error)) (*wire.CompactAudits, error) {
	batch, byteCount := &wire.CompactAudits{}, 0
	var lastPolicy []byte
	for _, recordIndex := range request.RecordIndexes {
		bundle, err := readBundle(recordIndex)
		if err != nil {
			return nil, err
		}
		audit := &wire.CompactAudit{}
		if bundle != nil {
			if audit, err = EncodeAudit(bundle); err != nil {
				return nil, err
			}
			if !bytes.Equal(bundle.Policy, lastPolicy) {
				audit.Policy = bundle.Policy
			}
			if !isWithinBounds(audit) {
				audit = &wire.CompactAudit{}
			} else {
				lastPolicy = bundle.Policy
			}
		}
		if batch.Audits, byteCount = append(batch.Audits, audit), byteCount+audit.SizeVT(); byteCount >= targetBytes {
			break
		}
	}
	return batch, nil
}

// isWithinBounds reports whether a client accepts audit in a batch. It refuses the whole batch otherwise.
func isWithinBounds(audit *wire.CompactAudit) bool {
	if audit.SizeVT() > maxAuditBytes {
		return false
	}
	_, err := wire.CheckBounds(wire.Encode(audit), audit)
	return err == nil
}

// EncodeAudit returns bundle without its policy, result and rationales. The archive stores this form.
func EncodeAudit(bundle *verify.AuditBundle) (*wire.CompactAudit, error) {
	document, err := json.Marshal(bundleDocument{AuditBundle: bundle}, jsontext.AllowInvalidUTF8(true))
	return &wire.CompactAudit{Bundle: document, Votes: encodeVotes(bundle.Votes), SecondVotes: encodeVotes(bundle.SecondVotes)}, err
}

func encodeVotes(votes []verify.AuditVote) []*wire.CompactVote {
	encoded := make([]*wire.CompactVote, len(votes))
	for index := range votes {
		proof := &votes[index].Proof
		encoded[index] = &wire.CompactVote{
			Header: evidence.ConvertToWire(&proof.Header), Item: proof.Item, ItemIndex: uint32(proof.Index), Proof: bytes.Join(proof.Proof, nil), IsLate: votes[index].Late,
		}
	}
	return encoded
}

// DecodeBundle returns the audit at index of an untrusted batch, or nil if the batch omits it. The caller must add the result, and verify the bundle.
func DecodeBundle(batch *wire.CompactAudits, index int) (bundle *verify.AuditBundle, err error) {
	audit := batch.Audits[index]
	if len(audit.Bundle) == 0 {
		return nil, nil
	}
	bundle = &verify.AuditBundle{}
	if err := jsonbound.Unmarshal(audit.Bundle, &bundleDocument{AuditBundle: bundle}); err != nil {
		return nil, err
	}
	for ; len(bundle.Policy) == 0 && index >= 0; index-- {
		bundle.Policy = batch.Audits[index].Policy
	}
	if bundle.Votes, err = decodeVotes(audit.Votes); err != nil {
		return nil, err
	}
	bundle.SecondVotes, err = decodeVotes(audit.SecondVotes)
	return bundle, err
}

func decodeVotes(encoded []*wire.CompactVote) ([]verify.AuditVote, error) {
	votes := make([]verify.AuditVote, len(encoded))
	for index, vote := range encoded {
		if vote.Header == nil {
			return nil, errors.New("a vote of the batch has no header")
		}
		proof := record.VoteProof{
			Header: evidence.NewBlockHeader(vote.Header), Item: vote.Item, Index: int(vote.ItemIndex), Proof: slices.Collect(slices.Chunk(vote.Proof, sha256.Size)),
		}
		var err error
		if votes[index], err = evidence.NewAuditVote(proof, vote.IsLate); err != nil {
			return nil, err
		}
	}
	return votes, nil
}
