// Package signing holds the Ed25519 validity rule and the domain tags that nodes, clients and
// the offline verifier share.
package signing

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Domain gives a signature exactly one meaning. No domain is a prefix of a checkpoint note, a
// TLS handshake transcript or an X.509 certificate, which the same keys also sign.
type Domain string

// The domains of all signatures other than checkpoint notes and TLS.
const (
	DomainBlock           Domain = "quorate block v1"
	DomainSubmission      Domain = "quorate submission v2"
	DomainAdmin           Domain = "quorate admin v1"
	DomainLoss            Domain = "quorate loss v1"
	DomainAcknowledgement Domain = "quorate acknowledgement v1"
	DomainRelay           Domain = "quorate relay v1"
)

// These are variables only so that ReplaceScheme can replace them.
var (
	signMessage            = ed25519.Sign
	verifySignature        = ed25519.Verify
	verifyReplicaSignature = verifyWithCachedKey
)

// ReplaceScheme replaces Ed25519 in the whole process. Only the tests of the cluster simulation
// call it, before they start, because signatures would take most of their time.
func ReplaceScheme(sign func(ed25519.PrivateKey, []byte) []byte, verify func(key ed25519.PublicKey, message, signature []byte) bool) {
	signMessage, verifySignature, verifyReplicaSignature = sign, verify, verify
}

// SignMessage signs a message that has no domain, such as a checkpoint note.
func SignMessage(key ed25519.PrivateKey, message []byte) []byte { return signMessage(key, message) }

// Sign signs digest in domain for the committee that origin names.
func Sign(key ed25519.PrivateKey, domain Domain, origin string, digest [32]byte) []byte {
	return SignMessage(key, BuildMessage(domain, origin, digest))
}

// Verify reports whether signature is the result of Sign with the same arguments.
func Verify(key ed25519.PublicKey, domain Domain, origin string, digest [32]byte, signature []byte) bool {
	return VerifyMessage(key, BuildMessage(domain, origin, digest), signature)
}

// VerifyMessage applies the cofactorless verification equation of RFC 8032, which is also the
// rule of OpenSSL and therefore of most third-party verifiers.
func VerifyMessage(key ed25519.PublicKey, message, signature []byte) bool {
	return len(key) == ed25519.PublicKeySize && verifySignature(key, message, signature)
}

// VerifyReplicaMessage is VerifyMessage in half of the time. It caches the decoded key, which must
// therefore be that of a member or of an authorized client, and never one that a message chooses freely.
func VerifyReplicaMessage(key ed25519.PublicKey, message, signature []byte) bool {
	return len(key) == ed25519.PublicKeySize && verifyReplicaSignature(key, message, signature)
}

// BuildMessage returns the bytes that Sign signs.
func BuildMessage(domain Domain, origin string, digest [32]byte) []byte {
	message := make([]byte, 0, len(domain)+len(origin)+len(digest)+2)
	message = append(append(message, domain...), 0)
	message = append(append(message, origin...), 0)
	return append(message, digest[:]...)
}

// HashSubmissionBatch returns the digest that a client signs: every field but the signature.
func HashSubmissionBatch(batch *wire.SubmissionBatch) [32]byte {
	hasher := sha256.New()
	var integer [8]byte
	writeInteger := func(value uint64) {
		binary.BigEndian.PutUint64(integer[:], value)
		hasher.Write(integer[:])
	}
	writeBytes := func(value []byte) {
		writeInteger(uint64(len(value)))
		hasher.Write(value)
	}
	writeBytes(batch.GetClientKey())
	writeInteger(batch.GetSession())
	writeInteger(batch.GetBatchNumber())
	writeInteger(batch.GetLogSize())
	for _, submission := range batch.GetSubmissions() {
		writeBytes(submission.GetClaim())
		writeBytes(submission.GetPredecessor())
		writeBytes([]byte(submission.GetTokenName()))
		writeBytes(submission.GetResolution())
	}
	return [32]byte(hasher.Sum(nil))
}

// GetPublicKey returns the public half of key.
func GetPublicKey(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }
