package claim

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"unsafe"
)

const (
	claimDomain          = "quorate/claim/v1\x00"
	subjectDomain        = "quorate/subject/v1\x00"
	historySubjectDomain = "quorate/history-subject/v2\x00"
)

// Digest is a SHA-256 digest. Its text and JSON form is lowercase hexadecimal.
type Digest [32]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// MarshalText implements encoding.TextMarshaler.
func (d Digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It accepts only the output of MarshalText.
func (d *Digest) UnmarshalText(text []byte) error {
	if len(text) == hex.EncodedLen(len(d)) {
		if _, err := hex.Decode(d[:], text); err == nil && d.String() == string(text) {
			return nil
		}
	}
	return fmt.Errorf("digest must be %d lowercase hexadecimal digits", hex.EncodedLen(len(d)))
}

// Facts is a claim with its narrative replaced by a digest. The checker, the
// ledger and evidence use Facts, so evidence discloses no narrative.
type Facts struct {
	Terms
	NarrativeDigest Digest `json:"narrative_digest"`
	// History is covered by the subject of a vote, but not by the claim digest.
	History HistoryContext `json:"history,omitzero"`
}

// GetFacts returns the terms of c and the SHA-256 digest of its narrative.
func (c *Claim) GetFacts() Facts {
	// Sum256 only reads its argument, and a conversion would copy the narrative.
	return Facts{Terms: c.Terms, History: c.History, NarrativeDigest: sha256.Sum256(unsafe.Slice(unsafe.StringData(c.Narrative), len(c.Narrative)))}
}

// ComputeDigest returns the claim digest: SHA-256 of a domain tag and every
// field in declaration order. Integers are 8 bytes, big-endian, and a string is
// preceded by its length in that format, so JSON layout has no effect. The declared
// facts come last, after the narrative's digest, and only if there are any.
func (f *Facts) ComputeDigest() Digest {
	data := append(make([]byte, 0, 512), claimDomain...)
	data = appendString(data, f.ID)
	data = appendInteger(data, int64(f.Attempt))
	data = append(appendSummary(data, f.GetSummary()), f.NarrativeDigest[:]...)
	if f.DeclaredFacts != "" {
		data = appendString(data, string(f.DeclaredFacts))
	}
	return sha256.Sum256(data)
}

// ComputeSubject returns the digest that a vote on f signs. It covers every input of the checker.
func (f *Facts) ComputeSubject(policyDigest Digest) Digest {
	return f.History.ExtendSubject(ComputeSubject(f.ComputeDigest(), f.Attempt, policyDigest))
}

// ExtendSubject returns the subject of an attempt that pins h, from the result of ComputeSubject.
func (h *HistoryContext) ExtendSubject(subject Digest) Digest {
	if *h == (HistoryContext{}) {
		return subject
	}
	data := append(append(make([]byte, 0, 512), historySubjectDomain...), subject[:]...)
	data = appendInteger(appendSummary(appendSummary(data, h.Original), h.Previous), h.OwedCents)
	if h.Resolution != nil {
		data = appendInteger(appendString(data, h.Resolution.Verdict.String()), h.Resolution.PayoutCents)
		for _, code := range h.Resolution.ReasonCodes {
			data = appendString(data, code)
		}
	}
	return sha256.Sum256(data)
}

// ComputeSubject returns the digest that a vote signs to identify one attempt under one policy,
// if the attempt has no history context.
func ComputeSubject(claimDigest Digest, attempt int, policyDigest Digest) Digest {
	data := append(make([]byte, 0, 128), subjectDomain...)
	data = append(data, claimDigest[:]...)
	data = appendInteger(data, int64(attempt))
	return sha256.Sum256(append(data, policyDigest[:]...))
}

func appendInteger(data []byte, value int64) []byte {
	return binary.BigEndian.AppendUint64(data, uint64(value))
}

func appendString(data []byte, value string) []byte {
	return append(appendInteger(data, int64(len(value))), value...)
}
