package main

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
)

type clusterFile struct {
	ClusterID  string `json:"cluster_id"`
	Simulated  bool   `json:"simulated"`
	Committees []struct {
		Replicas []member `json:"replicas"`
	} `json:"committees"`
	Policy json.RawMessage `json:"policy"`
}

// member is a voter unless it has a Role.
type member struct {
	VerifierKey string `json:"verifier_key"`
	Family      string `json:"family"`
	Role        string `json:"role,omitempty"`
}

// listVoterKeys returns "" for each member that is no voter.
func listVoterKeys(members []member) []string {
	keys := make([]string, len(members))
	for index, m := range members {
		if m.Role == "" {
			keys[index] = m.VerifierKey
		}
	}
	return keys
}

func countVoters(keys []string) int {
	return len(slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return key == "" }))
}

func computeFaultLimit(keys []string) int { return (countVoters(keys) - 1) / 3 }

func computeQuorum(keys []string) int { return countVoters(keys) - computeFaultLimit(keys) }

type checkpoint struct {
	treeSize int
	root     digest
	epoch    int
	// hasGeneration is true if the checkpoint follows an accepted loss.
	hasGeneration bool
}

// verifier verifies the documents of one committee. It is safe for concurrent use.
type verifier struct {
	origin string
	// origins holds the origin of every committee of the cluster.
	origins        []string
	initialMembers []member
	// checkpoints caches verified notes by keys and text.
	checkpoints sync.Map
	// epochChains caches verified chains by their number in the recording.
	epochChains sync.Map
}

func newVerifier(cluster *clusterFile, committee int) (*verifier, error) {
	if committee < 0 || committee >= len(cluster.Committees) {
		return nil, fmt.Errorf("-committee is %d, and the cluster has %d committees", committee, len(cluster.Committees))
	}
	v := &verifier{}
	for index := range cluster.Committees {
		v.origins = append(v.origins, fmt.Sprintf("quorate/%s/%d", cluster.ClusterID, index))
	}
	v.origin = v.origins[committee]
	v.initialMembers = cluster.Committees[committee].Replicas
	return v, nil
}

// getMembers returns the replicas that have made the decision of e.
func (v *verifier) getMembers(e *entry) []member {
	if e.members == nil {
		return v.initialMembers
	}
	return e.members
}

// computeThreshold returns the number of supporters that the decision of e needs outside the tiers.
func (v *verifier) computeThreshold(e *entry) int {
	members := v.getMembers(e)
	keys := listVoterKeys(members)
	faultLimit := computeFaultLimit(keys)
	return min(computeQuorum(keys), max((countVoters(keys)+faultLimit)/2+1, faultLimit+computeMaxFamilySize(members)+1))
}

func computeMaxFamilySize(members []member) (maxFamilySize int) {
	familySizes := map[string]int{}
	for _, m := range members {
		if m.Role == "" {
			familySizes[m.Family]++
			maxFamilySize = max(maxFamilySize, familySizes[m.Family])
		}
	}
	return maxFamilySize
}

func verifySignature(verifierKey string, message, signature []byte) bool {
	fields := strings.SplitN(verifierKey, "+", 3)
	key, err := base64.StdEncoding.DecodeString(fields[len(fields)-1])
	return err == nil && len(key) == 1+ed25519.PublicKeySize && key[0] == 1 && ed25519.Verify(key[1:], message, signature)
}

func (v *verifier) verifyCheckpoint(note string, keys []string, epoch int) (checkpoint, error) {
	cacheKey := hashParts(encodeUint64(epoch), []byte(strings.Join(keys, "\n")), []byte(note))
	if cached, isCached := v.checkpoints.Load(cacheKey); isCached {
		return cached.(checkpoint), nil
	}
	text, signatureLines, _ := strings.Cut(note, "\n\n")
	var origin, encodedRoot string
	var treeSize, commitIndex, signedEpoch int
	_, err := fmt.Sscanf(text+"\n", "%s\n%d\n%s\ncommit %d\nepoch %d\n", &origin, &treeSize, &encodedRoot, &commitIndex, &signedEpoch)
	root, rootErr := base64.StdEncoding.DecodeString(encodedRoot)
	if err != nil || rootErr != nil || len(root) != len(digest{}) || origin != v.origin || signedEpoch != epoch {
		return checkpoint{}, fmt.Errorf("checkpoint %q is not of origin %s and epoch %d", text, v.origin, epoch)
	}
	signers := map[int]bool{}
	for line := range strings.Lines(signatureLines) {
		name, encoded, _ := strings.Cut(strings.TrimPrefix(strings.TrimSpace(line), "— "), " ")
		signature, err := base64.StdEncoding.DecodeString(encoded)
		if err != nil || len(signature) < 4 {
			return checkpoint{}, fmt.Errorf("malformed signature line %q", line)
		}
		prefix := name + "+" + hex.EncodeToString(signature[:4]) + "+"
		replica := slices.IndexFunc(keys, func(key string) bool { return strings.HasPrefix(key, prefix) })
		if replica < 0 || signers[replica] || !verifySignature(keys[replica], []byte(text+"\n"), signature[4:]) {
			return checkpoint{}, fmt.Errorf("unknown, repeated or invalid signature of %s", name)
		}
		signers[replica] = true
	}
	if len(signers) < computeQuorum(keys) {
		return checkpoint{}, fmt.Errorf("checkpoint has %d signatures, expected at least %d", len(signers), computeQuorum(keys))
	}
	verified := checkpoint{treeSize, digest(root), epoch, strings.Contains(text, "\ngeneration ")}
	v.checkpoints.Store(cacheKey, verified)
	return verified, nil
}

// entry is a record whose certificate has been verified.
type entry struct {
	record
	index       int
	leaf        []byte
	checkpoint  checkpoint
	keysByEpoch [][]string
	// epochEnds holds the size of the checkpoint with which the certificate ends each earlier epoch.
	epochEnds []int
	// members is set if the record has a membership_epoch, or finalizes a decision that has one.
	members      []member
	supersededBy string
	// noteText is the verified text behind NoteDigest, if the response had it.
	noteText string
}

func (v *verifier) verifyLeaf(c *certificate, keysByEpoch [][]string) (*entry, error) {
	if c.Version != 1 {
		return nil, fmt.Errorf("certificate has version %d, expected 1", c.Version)
	}
	epoch := len(keysByEpoch) - 1
	verified, err := v.verifyCheckpoint(c.Checkpoint, keysByEpoch[epoch], epoch)
	if err != nil {
		return nil, err
	}
	if err := verifyInclusion(c.Record, c.Index, verified.treeSize, c.InclusionProof, verified.root[:]); err != nil {
		return nil, err
	}
	e := &entry{index: c.Index, leaf: c.Record, checkpoint: verified, keysByEpoch: keysByEpoch}
	return e, json.Unmarshal(c.Record, &e.record)
}

func (v *verifier) verifyDocument(d *document, epochChains []json.RawMessage) (*entry, error) {
	chain, err := v.loadEpochChain(&d.Certificate, epochChains)
	if err != nil {
		return nil, err
	}
	e, err := v.verifyLeaf(&d.Certificate, chain.keysByEpoch)
	if err != nil {
		return nil, err
	}
	if e.members = chain.membersByEpoch[e.MembershipEpoch]; e.members == nil && e.MembershipEpoch != 0 {
		return nil, fmt.Errorf("membership_epoch %d is not the epoch of a membership change", e.MembershipEpoch)
	}
	if e.ClaimID != "" && !v.ownsClaim(e.ClaimID) {
		return nil, fmt.Errorf("%s does not own the claim %s", v.origin, e.ClaimID)
	}
	readableCopy := d.Record
	if d.Decision != nil {
		readableCopy = d.Decision
	}
	if !bytes.Equal(readableCopy, e.leaf) {
		actual, actualErr := canonicalizeJSON(readableCopy)
		expected, expectedErr := canonicalizeJSON(e.leaf)
		if errors.Join(actualErr, expectedErr) != nil || !bytes.Equal(actual, expected) {
			return nil, fmt.Errorf("readable copy %s differs from the record %s", readableCopy, e.leaf)
		}
	}
	if d.Note != nil {
		if d.Note.computeDigest() != e.NoteDigest {
			return nil, fmt.Errorf("note %q does not match the record %s", d.Note.Text, e.leaf)
		}
		e.noteText = d.Note.Text
	}
	e.supersededBy, e.epochEnds = d.SupersededBy, chain.epochEnds
	return e, nil
}
