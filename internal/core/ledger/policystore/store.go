package policystore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
)

// Store holds the policies that the log has adopted.
type Store struct {
	rows *rowstore.Store
	log  *recordlog.Log

	// Current is the policy that the next admission pins, and Genesis that of cluster.json.
	Current, Genesis *checker.Policy
	// earlierPolicies saves compiling a policy for each resolution of a claim that pinned it.
	earlierPolicies *simplelru.LRU[claim.Digest, *checker.Policy]
}

// NewStore returns a store whose current policy is genesis.
func NewStore(rows *rowstore.Store, log *recordlog.Log, genesis *checker.Policy) *Store {
	const cachedPolicyCount = 16
	earlierPolicies, _ := simplelru.NewLRU[claim.Digest, *checker.Policy](cachedPolicyCount, nil) // It fails only on a size below 1.
	return &Store{rows: rows, log: log, Current: genesis, Genesis: genesis, earlierPolicies: earlierPolicies}
}

// Save keeps the document for the audits of the decisions that pin it. The record at recordIndex adopts it.
func (s *Store) Save(policy *checker.Policy, recordIndex uint64) error {
	digest := policy.GetDigest()
	key := rowstore.BuildNameKey(rowstore.PrefixPolicy, digest[:])
	stored, err := s.rows.Get(key)
	if err != nil {
		return err
	}
	// A stored adoption after this one is of a void log.
	if isLater, err := s.isAdoptedLater(digest, recordIndex+1); stored != nil && !isLater || err != nil {
		return err
	}
	s.rows.GetBatch().Put(key, policy.GetDocument())
	s.rows.GetBatch().Put(rowstore.BuildNameKey(rowstore.PrefixAdoption, digest[:]), rowstore.EncodeIndex(recordIndex))
	return nil
}

// isAdoptedLater reports whether the store has a policy only from a record beyond the first logSize, as it can during a replay.
func (s *Store) isAdoptedLater(digest claim.Digest, logSize uint64) (bool, error) {
	value, err := s.rows.Get(rowstore.BuildNameKey(rowstore.PrefixAdoption, digest[:]))
	if value == nil || err != nil || digest == s.Genesis.GetDigest() {
		return false, err
	}
	recordIndex, err := rowstore.DecodeIndex(value)
	return recordIndex >= logSize, err
}

var errUnknownPolicy = errors.New("the store lacks policy")

// Load returns a policy that the log has adopted. If cluster.json was edited under format 1, no
// node has the first policy, and the current one takes its place.
func (s *Store) Load(digest claim.Digest) (*checker.Policy, error) {
	if digest == s.Current.GetDigest() {
		return s.Current, nil
	}
	if cached, found := s.earlierPolicies.Get(digest); found {
		return cached, nil
	}
	if isLater, err := s.isAdoptedLater(digest, s.log.GetSize()); isLater || err != nil {
		return s.Current, err
	}
	document, err := ReadDocument(s.rows.Store, s.Genesis, digest)
	if errors.Is(err, errUnknownPolicy) {
		return s.Current, nil
	}
	if err != nil {
		return nil, err
	}
	policy, err := s.Parse(document)
	if err == nil {
		s.earlierPolicies.Add(digest, policy)
	}
	return policy, err
}

// ReadDocument returns the document of an adopted policy. It is safe for concurrent use.
func ReadDocument(store kv.Store, genesisPolicy *checker.Policy, digest claim.Digest) ([]byte, error) {
	if digest == genesisPolicy.GetDigest() {
		return slices.Clone(genesisPolicy.GetDocument()), nil
	}
	document, err := store.Get(rowstore.BuildNameKey(rowstore.PrefixPolicy, digest[:]))
	if err == nil && document == nil {
		err = fmt.Errorf("%w %s", errUnknownPolicy, digest)
	}
	return document, err
}

// Parse compiles a policy that the committee has adopted, unless it is the genesis policy.
func (s *Store) Parse(document []byte) (*checker.Policy, error) {
	if slices.Equal(document, s.Genesis.GetDocument()) {
		return s.Genesis, nil
	}
	return checker.ParseAdoptedPolicy(document)
}
