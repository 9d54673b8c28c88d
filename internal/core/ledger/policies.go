package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
)

func (l *Ledger) setPolicy(document []byte) error {
	parsePolicy, checksAsInit := checker.ParsePolicy, l.GetRules().Voting.ChecksPolicyAsInit
	if !checksAsInit {
		parsePolicy = checker.ParsePolicyWithMessageLiterals
	}
	policy, err := parsePolicy(document)
	if err != nil || policy.DeclaresReleaseTimeout() && !l.GetRules().Histories.HasFinalization {
		return errors.New("policy is not a valid policy document")
	}
	for index, tier := range policy.GetTiers() {
		if !checksAsInit && tier.Supporters > l.membership.GetVoterCount() {
			return fmt.Errorf("policy.tiers[%d].supporters is %d; the committee has %d replicas", index, tier.Supporters, l.membership.GetVoterCount())
		}
	}
	// The record of this command is the next one.
	l.policy, l.state.PolicyLogSize = policy, l.GetLogSize()+1
	return nil
}

// storePolicy keeps the document for the audits of the decisions that pin it. The record at recordIndex adopts it.
func (l *Ledger) storePolicy(policy *checker.Policy, recordIndex uint64) error {
	digest := policy.GetDigest()
	key := rowstore.BuildNameKey(rowstore.PrefixPolicy, digest[:])
	stored, err := l.store.Get(key)
	if err != nil {
		return err
	}
	// A stored adoption after this one is of a void log.
	if isLater, err := l.isAdoptedLater(digest, recordIndex+1); stored != nil && !isLater || err != nil {
		return err
	}
	l.rows.GetBatch().Put(key, policy.GetDocument())
	l.rows.GetBatch().Put(rowstore.BuildNameKey(rowstore.PrefixAdoption, digest[:]), rowstore.EncodeIndex(recordIndex))
	return nil
}

// isAdoptedLater reports whether the store has a policy only from a record beyond the first logSize, as it can during a replay.
func (l *Ledger) isAdoptedLater(digest claim.Digest, logSize uint64) (bool, error) {
	value, err := l.store.Get(rowstore.BuildNameKey(rowstore.PrefixAdoption, digest[:]))
	if value == nil || err != nil || digest == l.genesisPolicy.GetDigest() {
		return false, err
	}
	recordIndex, err := rowstore.DecodeIndex(value)
	return recordIndex >= logSize, err
}

var errUnknownPolicy = errors.New("the store lacks policy")

// loadPolicy returns a policy that the log has adopted. If cluster.json was edited under format 1, no
// node has the first policy, and the current one takes its place.
func (l *Ledger) loadPolicy(digest claim.Digest) (*checker.Policy, error) {
	if digest == l.policy.GetDigest() {
		return l.policy, nil
	}
	if cached, found := l.earlierPolicies.Get(digest); found {
		return cached, nil
	}
	if isLater, err := l.isAdoptedLater(digest, l.GetLogSize()); isLater || err != nil {
		return l.policy, err
	}
	document, err := readPolicyDocument(l.store, l.genesisPolicy, digest)
	if errors.Is(err, errUnknownPolicy) {
		return l.policy, nil
	}
	if err != nil {
		return nil, err
	}
	policy, err := l.parsePolicy(document)
	if err == nil {
		l.earlierPolicies.Add(digest, policy)
	}
	return policy, err
}

func readPolicyDocument(store kv.Store, genesisPolicy *checker.Policy, digest claim.Digest) ([]byte, error) {
	if digest == genesisPolicy.GetDigest() {
		return slices.Clone(genesisPolicy.GetDocument()), nil
	}
	document, err := store.Get(rowstore.BuildNameKey(rowstore.PrefixPolicy, digest[:]))
	if err == nil && document == nil {
		err = fmt.Errorf("%w %s", errUnknownPolicy, digest)
	}
	return document, err
}
