package verify

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/lorvane/quorate/cluster"
)

// verifiedChain is the longest list of epochs that a Verifier has accepted for one committee. It is immutable.
type verifiedChain struct {
	// certificates holds copies, because a caller may change its own, or those of AdoptEpochs.
	certificates []Certificate
	// memberships is indexed by epoch.
	memberships []*cluster.Membership
}

// countEqualEpochs returns the length of the common prefix of the chain and epochs.
func (c *verifiedChain) countEqualEpochs(epochs []Certificate) (count int) {
	if len(epochs) > 0 && len(c.certificates) > 0 && &epochs[0] == &c.certificates[0] {
		return min(len(epochs), len(c.certificates))
	}
	for ; count < min(len(epochs), len(c.certificates)); count++ {
		known, other := &c.certificates[count], &epochs[count]
		if known.Version != other.Version || known.Index != other.Index || known.Checkpoint != other.Checkpoint || len(other.Epochs) > 0 ||
			!bytes.Equal(known.Record, other.Record) || !slices.EqualFunc(known.InclusionProof, other.InclusionProof, bytes.Equal) {
			break
		}
	}
	return count
}

func cloneCertificate(certificate Certificate) Certificate {
	certificate.Record, certificate.InclusionProof = bytes.Clone(certificate.Record), slices.Clone(certificate.InclusionProof)
	for index, hash := range certificate.InclusionProof {
		certificate.InclusionProof[index] = bytes.Clone(hash)
	}
	return certificate
}

// AdoptEpochs takes the certificates of a committee's epochs from epoch 1, which the caller has passed to AdvanceEpoch and
// never modifies, and the resulting memberships from epoch 0. A certificate that shares them then verifies in constant time.
func (v *Verifier) AdoptEpochs(certificates []Certificate, memberships []*cluster.Membership) {
	if len(memberships) != len(certificates)+1 {
		return
	}
	if genesis, found := v.genesis[memberships[0].Origin]; found && genesis.GenesisDigest == memberships[0].GenesisDigest {
		v.chains[genesis.Origin].Store(&verifiedChain{certificates, memberships})
	}
}

// resolveEpochs follows the epoch records of certificate from cluster.json. The result must not be modified.
func (v *Verifier) resolveEpochs(certificate *Certificate) ([]*cluster.Membership, error) {
	origin, _, _ := strings.Cut(certificate.Checkpoint, "\n")
	longest, found := v.chains[origin]
	if !found {
		return nil, fmt.Errorf("checkpoint origin %.100q is not a committee of cluster %s", origin, v.config.ID)
	}
	known := longest.Load()
	knownCount := known.countEqualEpochs(certificate.Epochs)
	memberships := slices.Clip(known.memberships[:knownCount+1])
	for index := knownCount; index < len(certificate.Epochs); index++ {
		if len(certificate.Epochs[index].Epochs) > 0 {
			return nil, fmt.Errorf("epochs[%d] has epochs of its own", index)
		}
		next, err := v.advanceEpoch(memberships[index], &certificate.Epochs[index])
		if err != nil {
			return nil, fmt.Errorf("epochs[%d]: %w", index, err)
		}
		memberships = append(memberships, next)
	}
	if count := len(certificate.Epochs); count > len(known.certificates) {
		certificates := slices.Clip(known.certificates[:knownCount])
		for _, verified := range certificate.Epochs[knownCount:] {
			certificates = append(certificates, cloneCertificate(verified))
		}
		longest.CompareAndSwap(known, &verifiedChain{certificates, memberships})
	}
	return memberships, nil
}

// advanceEpoch is AdvanceEpoch with the caches.
func (v *Verifier) advanceEpoch(membership *cluster.Membership, epochCertificate *Certificate) (*cluster.Membership, error) {
	entry, err := openRecord(epochCertificate, membership, v.verifyCheckpoint)
	if err != nil {
		return nil, err
	}
	key := cacheKey{membership, string(epochCertificate.Record)}
	next, found := v.nextEpochs.Get(key)
	if !found {
		if next, err = applyEpochRecord(membership, entry); err != nil {
			return nil, err
		}
		v.nextEpochs.Add(key, next)
	}
	return next, nil
}
