// Package checkpoint formats and verifies the statement that a quorum signs after each commit:
// a C2SP tlog-checkpoint in the signed-note format.
package checkpoint

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
)

// Checkpoint is the state of one committee's log after one commit.
type Checkpoint struct {
	Origin string
	Size   uint64
	Root   [32]byte
	// Epoch selects the keys that sign. The commit that ends an epoch still belongs to it.
	Epoch       uint32
	CommitIndex uint64
	// StateDigest and StateLength describe the snapshot of the ledger after the commit.
	// StateLength is 0 if the commit has no snapshot.
	StateDigest [32]byte
	StateLength uint64
	// Generation rises with each loss that the admin accepts. See LossAcceptance.
	Generation uint32
}

const (
	textFormat      = "%s\n%d\n%s\ncommit %d\nepoch %d\n"
	stateLineFormat = "state %s %d\n"
	// The text of generation 0 has no generation line, and so is the text of format 1.
	generationLineFormat = "generation %d\n"
)

// FormatText returns the bytes that each replica signs with plain Ed25519.
func (c Checkpoint) FormatText() []byte {
	encode := base64.StdEncoding.EncodeToString
	text := fmt.Appendf(nil, textFormat, c.Origin, c.Size, encode(c.Root[:]), c.CommitIndex, c.Epoch)
	if c.StateLength > 0 {
		text = fmt.Appendf(text, stateLineFormat, encode(c.StateDigest[:]), c.StateLength)
	}
	if c.Generation > 0 {
		text = fmt.Appendf(text, generationLineFormat, c.Generation)
	}
	return text
}

// ParseUnverified returns the checkpoint that signedNote asserts. It checks no signature.
func ParseUnverified(signedNote []byte) (Checkpoint, error) {
	separator := bytes.LastIndex(signedNote, []byte("\n\n"))
	if separator < 0 || len(signedNote) > maxNoteBytes {
		return Checkpoint{}, fmt.Errorf("checkpoint is not a signed note of at most %d bytes", maxNoteBytes)
	}
	parsed, err := ParseText(signedNote[:separator+1])
	if err != nil {
		return Checkpoint{}, fmt.Errorf("checkpoint text is malformed: %w", err)
	}
	return parsed, nil
}

// ParseText is the inverse of FormatText.
func ParseText(text []byte) (parsed Checkpoint, err error) {
	reader := bytes.NewReader(text)
	var root, stateDigest string
	if _, err = fmt.Fscanf(reader, textFormat, &parsed.Origin, &parsed.Size, &root, &parsed.CommitIndex, &parsed.Epoch); err != nil {
		return parsed, err
	}
	if parsed.Root, err = parseHash(root); err != nil {
		return parsed, err
	}
	if bytes.HasPrefix(text[len(text)-reader.Len():], []byte("state ")) {
		if _, err = fmt.Fscanf(reader, stateLineFormat, &stateDigest, &parsed.StateLength); err != nil {
			return parsed, err
		}
		if parsed.StateDigest, err = parseHash(stateDigest); err != nil {
			return parsed, err
		}
	}
	if reader.Len() > 0 {
		if _, err = fmt.Fscanf(reader, generationLineFormat, &parsed.Generation); err != nil {
			return parsed, err
		}
	}
	if parsed.Size > math.MaxInt64 || !bytes.Equal(parsed.FormatText(), text) {
		return parsed, errors.New("it is not in canonical form")
	}
	return parsed, nil
}

func parseHash(text string) ([32]byte, error) {
	hash, err := base64.StdEncoding.DecodeString(text)
	if err != nil || len(hash) != sha256.Size {
		return [32]byte{}, fmt.Errorf("%.64q is not the base64 of %d bytes", text, sha256.Size)
	}
	return [32]byte(hash), nil
}
