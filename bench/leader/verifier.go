package leader

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hyperledger/SmartBFT/pkg/types"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	domainCommit     signing.Domain = "quorate smartbft commit v1"
	domainViewChange signing.Domain = "quorate smartbft view change v1"

	blockCacheSize  = 512
	digestCacheSize = 4
)

// verifier implements api.Signer, api.Verifier and api.RequestInspector. SmartBFT passes the same
// bytes many times, so caches limit the work to one verification of each block and one hash of
// each payload.
type verifier struct {
	membership *cluster.Membership
	self       int
	key        ed25519.PrivateKey
	// blocks holds verified blocks by signature.
	blocks               *lru.Cache[string, *block.Block]
	payloadDigests       *lru.Cache[sliceIdentity, [sha256.Size]byte]
	observeSequenceQuery func()
}

// sliceIdentity identifies an immutable slice, and keeps its memory from being reused.
type sliceIdentity struct {
	first  *byte
	length int
}

func newVerifier(membership *cluster.Membership, self int, key ed25519.PrivateKey) *verifier {
	// New fails only for a size below 1.
	blocks, _ := lru.New[string, *block.Block](blockCacheSize)
	payloadDigests, _ := lru.New[sliceIdentity, [sha256.Size]byte](digestCacheSize)
	return &verifier{membership: membership, self: self, key: key, blocks: blocks, payloadDigests: payloadDigests}
}

func (v *verifier) RequestID(request []byte) types.RequestInfo {
	var message wire.Block
	_ = message.UnmarshalVTUnsafe(request) // A malformed request has an empty ID and fails verification.
	return identifyRequest(message.Header)
}

// identifyRequest uses the signature, which covers all of a block that passes verification.
func identifyRequest(header *wire.BlockHeader) types.RequestInfo {
	return types.RequestInfo{ID: hex.EncodeToString(header.GetSignature())}
}

func (v *verifier) addVerifiedBlock(verified *block.Block) {
	v.blocks.Add(identifyRequest(verified.Header).ID, verified)
}

func (v *verifier) findVerifiedBlock(request []byte) *block.Block {
	if cached, found := v.blocks.Peek(v.RequestID(request).ID); found && bytes.Equal(cached.Encoded, request) {
		return cached
	}
	return nil
}

// parseBlock checks the signature but not the parents, which only the DAG requires.
func (v *verifier) parseBlock(request []byte) (*block.Block, error) {
	if cached := v.findVerifiedBlock(request); cached != nil {
		return cached, nil
	}
	decoded, err := block.Decode(request)
	if err != nil {
		return nil, err
	}
	if _, err := block.VerifyHeader(decoded.Header, v.membership); err != nil {
		return nil, err
	}
	v.addVerifiedBlock(decoded)
	return decoded, nil
}

func (v *verifier) parseBlocks(proposal types.Proposal) ([]*block.Block, error) {
	requests, err := decodeList(proposal.Payload)
	if err != nil {
		return nil, err
	}
	blocks := make([]*block.Block, len(requests))
	var group errgroup.Group
	for index, request := range requests {
		if blocks[index] = v.findVerifiedBlock(request); blocks[index] == nil {
			group.Go(func() (err error) {
				blocks[index], err = v.parseBlock(request)
				return err
			})
		}
	}
	return blocks, group.Wait()
}

func (v *verifier) VerifyRequest(request []byte) (types.RequestInfo, error) {
	_, err := v.parseBlock(request)
	return v.RequestID(request), err
}

func (v *verifier) VerifyProposal(proposal types.Proposal) ([]types.RequestInfo, error) {
	if len(proposal.Header) > 0 {
		return nil, errors.New("the proposal has a header")
	}
	blocks, err := v.parseBlocks(proposal)
	if err != nil {
		return nil, err
	}
	requests := make([]types.RequestInfo, len(blocks))
	for index, verified := range blocks {
		requests[index] = identifyRequest(verified.Header)
	}
	return requests, nil
}

// RequestsFromProposal is called for proposals that a quorum has verified.
func (v *verifier) RequestsFromProposal(proposal types.Proposal) []types.RequestInfo {
	requests, _ := v.VerifyProposal(proposal)
	return requests
}

// hashCommit returns the digest that a commit signature covers.
func (v *verifier) hashCommit(proposal types.Proposal, auxiliaryData []byte) [sha256.Size]byte {
	identity := sliceIdentity{length: len(proposal.Payload)}
	if identity.length > 0 {
		identity.first = &proposal.Payload[0]
	}
	payloadDigest, found := v.payloadDigests.Get(identity)
	if !found {
		payloadDigest = sha256.Sum256(proposal.Payload)
		v.payloadDigests.Add(identity, payloadDigest)
	}
	proposal.Payload = payloadDigest[:]
	return sha256.Sum256(slices.Concat([]byte(proposal.Digest()), auxiliaryData))
}

func (v *verifier) SignProposal(proposal types.Proposal, auxiliaryData []byte) *types.Signature {
	value := signing.Sign(v.key, domainCommit, v.membership.Origin, v.hashCommit(proposal, auxiliaryData))
	return &types.Signature{ID: toNodeID(v.self), Msg: auxiliaryData, Value: value}
}

func (v *verifier) VerifyConsenterSig(signature types.Signature, proposal types.Proposal) ([]byte, error) {
	return signature.Msg, v.verifyDigest(signature, domainCommit, v.hashCommit(proposal, signature.Msg))
}

func (v *verifier) AuxiliaryData(message []byte) []byte { return message }

func (v *verifier) Sign(message []byte) []byte {
	return signing.Sign(v.key, domainViewChange, v.membership.Origin, sha256.Sum256(message))
}

func (v *verifier) VerifySignature(signature types.Signature) error {
	return v.verifyDigest(signature, domainViewChange, sha256.Sum256(signature.Msg))
}

func (v *verifier) verifyDigest(signature types.Signature, domain signing.Domain, digest [sha256.Size]byte) error {
	if signature.ID == 0 || signature.ID > uint64(v.membership.GetSize()) ||
		!signing.VerifyReplicaMessage(v.membership.Keys[toReplica(signature.ID)], signing.BuildMessage(domain, v.membership.Origin, digest), signature.Value) {
		return fmt.Errorf("the signature of node %d is invalid", signature.ID)
	}
	return nil
}

// verifyDecision requires valid commit signatures of a quorum.
func (v *verifier) verifyDecision(decision types.Decision) error {
	signers := map[uint64]bool{}
	for _, signature := range decision.Signatures {
		if _, err := v.VerifyConsenterSig(signature, decision.Proposal); err != nil {
			return err
		}
		signers[signature.ID] = true
	}
	if len(signers) < v.membership.GetQuorum() {
		return fmt.Errorf("the decision has %d signers; a quorum is %d", len(signers), v.membership.GetQuorum())
	}
	return nil
}

// VerificationSequence is constant, because the keys never change.
func (v *verifier) VerificationSequence() uint64 {
	v.observeSequenceQuery()
	return 0
}
