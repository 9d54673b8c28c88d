package verify

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/record"
)

// ErrFork means that two certificates are each valid but cannot belong to one log.
var ErrFork = errors.New("the log has a fork")

const rootConflict = "%s has two different roots for its first %d records"

// forkKey names something of which one log has only one value.
type forkKey struct {
	// format describes the conflict, given name, number and, only if it is not 0, firstIndex.
	format, name       string
	number, firstIndex uint64
}

func (k forkKey) describeConflict() string {
	if k.firstIndex == 0 {
		return fmt.Sprintf(k.format, k.name, k.number)
	}
	return fmt.Sprintf(k.format, k.name, k.number, k.firstIndex)
}

type forkValue struct {
	digest     [32]byte
	generation uint32
}

// forkDetector remembers what the valid certificates of one input have stated.
type forkDetector map[forkKey]forkValue

// addCertificate returns ErrFork if certificate, which is valid and holds entry, contradicts an earlier one.
func (d forkDetector) addCertificate(certificate *Certificate, entry record.Entry) error {
	signed, prefix := extractPrefix(certificate)
	err := cmp.Or(d.addRecord(signed, certificate.Index, certificate.Record, entry),
		d.addRoot(signed, signed.Size, signed.Root), d.addRoot(signed, prefix.GetSize(), prefix.GetRoot()))
	prefix.Append(certificate.Record)
	err = cmp.Or(err, d.addRoot(signed, prefix.GetSize(), prefix.GetRoot()))
	for _, subtree := range merklelog.ListSubtrees(certificate.Record, certificate.Index, certificate.InclusionProof, signed.Size) {
		key := forkKey{rootConflict, signed.Origin, subtree.End, subtree.First}
		if subtree.First > 0 {
			key.format = "%[1]s has two different hashes for its records [%[3]d, %[2]d)"
		}
		err = cmp.Or(err, d.addKey(key, forkValue{subtree.Root, signed.Generation}))
	}
	return err
}

func (d forkDetector) addKey(key forkKey, value forkValue) error {
	if earlier, found := d[key]; !found {
		d[key] = value
	} else if earlier.digest != value.digest {
		return newForkError(key.describeConflict(), earlier.generation, value.generation)
	}
	return nil
}

// addRoot adds the root of the first size records of the log of signed.
func (d forkDetector) addRoot(signed checkpoint.Checkpoint, size uint64, root [32]byte) error {
	return d.addKey(forkKey{rootConflict, signed.Origin, size, 0}, forkValue{root, signed.Generation})
}

// addRecord adds the record that the log of signed has at index. entry is the decoding of encoded.
func (d forkDetector) addRecord(signed checkpoint.Checkpoint, index uint64, encoded []byte, entry record.Entry) (err error) {
	addValue := func(format, name string, number uint64, digest [32]byte) {
		err = cmp.Or(err, d.addKey(forkKey{format, name, number, 0}, forkValue{digest, signed.Generation}))
	}
	digest := sha256.Sum256(encoded)
	if decided := entry.Decision; decided != nil {
		addValue("claim %s has two different decisions for attempt %d", decided.ClaimID, uint64(decided.Attempt), digest)
		if decided.IsCommit() {
			addValue("claim %[1]s has two commits", decided.ClaimID, 0, digest)
		}
	}
	if finalized := entry.Finalization; finalized != nil && !finalized.Open {
		addValue("claim %[1]s has two finalizations that close its commit", finalized.ClaimID, 0, digest)
	}
	if claimID, sequence, ok := entry.GetHistoryPosition(); ok {
		addValue("the history of claim %s has two different records with sequence %d", claim.GetOriginalID(claimID), sequence, digest)
		const finalityConflict = "claim %[1]s has a resolution and another final answer"
		switch decided := entry.Decision; {
		case entry.Resolution != nil:
			addValue(finalityConflict, claimID, 0, digest)
			addValue(finalityConflict, claimID, sequence, digest)
		case decided == nil || decided.Outcome != claim.SemanticCommit || decided.Hold != "":
		case decided.SupportsHolds():
			// A resolution of the same claim ID can follow only after late dissent.
			addValue(finalityConflict, claimID, sequence+1, digest)
		default:
			addValue(finalityConflict, claimID, 0, digest)
		}
	}
	addValue("%s has two different records at index %d", signed.Origin, index, digest)
	return err
}

func newForkError(conflict string, firstGeneration, secondGeneration uint32) error {
	if firstGeneration == secondGeneration {
		return fmt.Errorf("%w: %s", ErrFork, conflict)
	}
	return fmt.Errorf("%w: %s; the admin accepted a loss after generation %d, and generation %d is in force",
		ErrFork, conflict, min(firstGeneration, secondGeneration), max(firstGeneration, secondGeneration))
}

// extractPrefix returns the checkpoint of a valid certificate, and the records before its own.
func extractPrefix(certificate *Certificate) (checkpoint.Checkpoint, merklelog.Prefix) {
	signed, _ := checkpoint.ParseUnverified([]byte(certificate.Checkpoint)) // The caller has verified it.
	return signed, merklelog.ExtractPrefix(certificate.Index, certificate.InclusionProof, signed.Size)
}
