package record

import (
	"crypto/sha256"

	"github.com/lorvane/quorate/claim"
)

const noteDomain = "quorate/note/v1\x00"

// Note is the text behind the NoteDigest of a resolution. Without Salt, the digest confirms no guess of the text.
type Note struct {
	Text string       `json:"text"`
	Salt claim.Digest `json:"salt"`
}

// ComputeDigest returns the SHA-256 of a domain tag, the salt and the text.
func (n *Note) ComputeDigest() claim.Digest {
	return sha256.Sum256([]byte(noteDomain + string(n.Salt[:]) + n.Text))
}

// HasNoteDigest reports whether r, which may be nil, has a note that is stored outside the record.
func (r *Resolution) HasNoteDigest() bool { return r != nil && r.NoteDigest != claim.Digest{} }

// HasText reports whether r, which may be nil, has a claim or a note that is stored outside the record.
func (r *Resolution) HasText() bool { return r != nil && r.Overturns || r.HasNoteDigest() }

// IsHistoryCommand reports whether the command concerns the history of ClaimID.
func (c *AdminCommand) IsHistoryCommand() bool {
	return c.Action == ActionEraseHistory || c.Action == ActionAddLegalHold || c.Action == ActionRemoveLegalHold
}
