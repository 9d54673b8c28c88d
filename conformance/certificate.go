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
		Replicas []struct {
			VerifierKey string `json:"verifier_key"`
			Family      string `json:"family"`
		} `json:"replicas"`
	} `json:"committees"`
	Policy json.RawMessage `json:"policy"`
}

type checkpoint struct {
	treeSize int
	root     digest
	// hasGeneration is true if the checkpoint follows an accepted loss.
	hasGeneration bool
}

// verifier verifies the documents of one committee. It is safe for concurrent use.
type verifier struct {
	origin string
	// origins holds the origin of every committee of the cluster.
	origins     []string
	initialKeys []string
	// checkpoints caches verified notes by keys and text.
	checkpoints sync.Map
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
	for _, replica := range cluster.Committees[committee].Replicas {
		v.initialKeys = append(v.initialKeys, replica.VerifierKey)
	}
	return v, nil
}

func (v *verifier) getQuorum() int { return len(v.initialKeys) - (len(v.initialKeys)-1)/3 }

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
	if len(signers) < v.getQuorum() {
		return checkpoint{}, fmt.Errorf("checkpoint has %d signatures, expected at least %d", len(signers), v.getQuorum())
	}
	verified := checkpoint{treeSize, digest(root), strings.Contains(text, "\ngeneration ")}
	v.checkpoints.Store(cacheKey, verified)
	return verified, nil
}

// entry is a record whose certificate has been verified.
type entry struct {
	record
	index        int
	leaf         []byte
	checkpoint   checkpoint
	keysByEpoch  [][]string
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

func (v *verifier) verifyDocument(d *document) (*entry, error) {
	keysByEpoch := [][]string{v.initialKeys}
	for epoch := range d.Certificate.Epochs {
		change, err := v.verifyLeaf(&d.Certificate.Epochs[epoch], keysByEpoch)
		if err != nil {
			return nil, fmt.Errorf("epochs[%d]: %w", epoch, err)
		}
		if change.Kind != "epoch" || change.Epoch != epoch+1 || change.Replica < 0 || change.Replica >= len(v.initialKeys) {
			return nil, fmt.Errorf("epochs[%d] holds the record %s", epoch, change.leaf)
		}
		keys := slices.Clone(keysByEpoch[epoch])
		keys[change.Replica] = change.VerifierKey
		keysByEpoch = append(keysByEpoch, keys)
	}
	e, err := v.verifyLeaf(&d.Certificate, keysByEpoch)
	if err != nil {
		return nil, err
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
	e.supersededBy = d.SupersededBy
	return e, nil
}
