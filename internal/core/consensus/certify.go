package consensus

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// heldAcknowledgement is verified only when it would complete a certificate. A round therefore
// costs no more signature checks than it needs, however many acknowledgements peers send.
type heldAcknowledgement struct {
	*block.Acknowledgement
	isVerified, isInvalid, isStored bool
}

// AddAcknowledgement offers an acknowledgement that came from its signer, or that this replica has
// just signed. It is kept only if it names an author that the signer has not named before.
func (c *Core) AddAcknowledgement(now time.Duration, added *block.Acknowledgement) {
	state := c.openRound(added.Epoch, added.Round)
	if state == nil {
		return
	}
	newAuthors := added.Authors &^ state.acknowledged[added.Signer]
	if newAuthors == 0 {
		return
	}
	state.acknowledged[added.Signer] |= newAuthors
	state.acknowledgements = append(state.acknowledgements, &heldAcknowledgement{Acknowledgement: added, isVerified: added.Signer == c.config.Self})
	for author := range newAuthors.All() {
		c.checkMismatch(state, added, author)
		if state.slots[author].signerCount++; state.slots[author].signerCount >= c.quorum && !state.certified.Contains(author) {
			c.certifyBlock(state, added.GetReference(author), state.acknowledgements)
		}
	}
	c.acceptBlocks(now, added.Round)
}

// AddCertificate offers a certificate that a peer sent. It stops at the first block whose
// signatures are invalid, and then reports false.
func (c *Core) AddCertificate(now time.Duration, certificate block.RoundCertificate) (isValid bool) {
	state := c.openRound(certificate[0].Epoch, certificate[0].Round)
	return state == nil || c.applyCertificate(now, state, certificate, false)
}

func (c *Core) applyCertificate(now time.Duration, state *roundState, certificate block.RoundCertificate, isStored bool) bool {
	candidates := make([]*heldAcknowledgement, len(certificate))
	for index, acknowledgement := range certificate {
		candidates[index] = &heldAcknowledgement{Acknowledgement: acknowledgement, isVerified: isStored, isStored: isStored}
	}
	if isStored {
		state.storedCertificate = append(state.storedCertificate, certificate...)
	}
	defer c.acceptBlocks(now, state.round)
	for _, reference := range certificate.ListCertified(c.quorum) {
		if !state.certified.Contains(reference.Author) && !c.certifyBlock(state, reference, candidates) {
			return false
		}
	}
	return true
}

// certifyBlock certifies the block of reference, and reports true, if a quorum of valid
// candidates covers it.
func (c *Core) certifyBlock(state *roundState, reference block.Reference, candidates []*heldAcknowledgement) bool {
	var signers replicaset.Set
	selected := make([]*heldAcknowledgement, 0, 16)
	for _, candidate := range candidates {
		if len(selected) < c.quorum && !candidate.isInvalid && !signers.Contains(candidate.Signer) && candidate.CoversBlock(reference) {
			signers.Add(candidate.Signer)
			selected = append(selected, candidate)
		}
	}
	if len(selected) < c.quorum {
		return false
	}
	if slices.ContainsFunc(selected, c.failsVerification) {
		return c.certifyBlock(state, reference, candidates)
	}

	var unstored block.RoundCertificate
	for _, held := range selected {
		if !held.isStored {
			held.isStored, unstored = true, append(unstored, held.Acknowledgement)
		}
	}
	if unstored != nil {
		c.effects.Certificates = append(c.effects.Certificates, unstored)
		state.storedCertificate = append(state.storedCertificate, unstored...)
	}
	reference = c.selectStoredBlock(state, reference)
	target := &state.slots[reference.Author]
	state.certified.Add(reference.Author)
	target.certifiedDigest = reference.Digest
	if target.block != nil && target.block.Digest != reference.Digest {
		target.block = nil
		state.held.Remove(reference.Author)
	}
	if reference.Author == c.config.Self {
		c.ownRound = max(c.ownRound, reference.Round)
	}
	return true
}

// selectStoredBlock returns the block of the slot of certified that a replay of the stored acknowledgements
// certifies. It is another one only if more than f disks were lost, so that the slot has two certificates.
func (c *Core) selectStoredBlock(state *roundState, certified block.Reference) block.Reference {
	isContested := slices.ContainsFunc(state.storedCertificate, func(stored *block.Acknowledgement) bool {
		return stored.Authors.Contains(certified.Author) && !stored.CoversBlock(certified)
	})
	if isContested {
		for _, reference := range state.storedCertificate.ListCertified(c.quorum) {
			if reference.Author == certified.Author {
				return reference
			}
		}
	}
	return certified
}

func (c *Core) failsVerification(held *heldAcknowledgement) bool {
	if !held.isVerified {
		held.isVerified, held.isInvalid = true, !held.HasValidSignature(c.membership)
	}
	return held.isInvalid
}

// checkMismatch shows the held block of author to a signer that has acknowledged another one. Each
// replica holds one block of a slot, so an equivocation would otherwise leave no evidence.
func (c *Core) checkMismatch(state *roundState, acknowledgement *block.Acknowledgement, author int) {
	if held := state.slots[author].block; held != nil && acknowledgement.Signer != c.config.Self && !c.excluded.Contains(author) &&
		acknowledgement.Authors.Contains(author) && !acknowledgement.CoversBlock(held.Reference) {
		c.effects.Mismatches = append(c.effects.Mismatches, Mismatch{Peer: acknowledgement.Signer, Header: held.Header})
	}
}
