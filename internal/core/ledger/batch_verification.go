package ledger

import (
	"crypto/ed25519"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// minConcurrentSubmissions is the size of a commit from which other goroutines save more time than
// it takes to wake their threads.
const minConcurrentSubmissions = 64

// verifiedBatch is the part of a batch's execution that reads no state.
type verifiedBatch struct {
	hasValidSignature bool
	// claims is indexed like the submissions, or empty if they have not been parsed.
	claims []parsedClaim
}

// parsedClaim is the zero value if the submission holds no valid claim.
type parsedClaim struct {
	claim *claim.Claim
	facts claim.Facts
}

func parseClaim(encoded []byte) parsedClaim {
	submitted, err := claim.Parse(encoded)
	if err != nil {
		return parsedClaim{}
	}
	return parsedClaim{submitted, submitted.GetFacts()}
}

// verifyBatch parses the claims only if the batch is signed by one of clients.
func verifyBatch(batch *wire.SubmissionBatch, origin string, clients ClientSet) (verified verifiedBatch) {
	verified.hasValidSignature = signing.Verify(batch.ClientKey, signing.DomainSubmission, origin, signing.HashSubmissionBatch(batch), batch.Signature)
	if verified.hasValidSignature && clients.ContainsKey(batch.ClientKey) {
		verified.claims = make([]parsedClaim, len(batch.Submissions))
		for index, submission := range batch.Submissions {
			if len(submission.Resolution) == 0 {
				verified.claims[index] = parseClaim(submission.Claim)
			}
		}
	}
	return verified
}

func isVerifiable(batch *wire.SubmissionBatch) bool {
	return len(batch.GetSubmissions()) > 0 && len(batch.ClientKey) == ed25519.PublicKeySize
}

// itemPosition identifies an item within a commit.
type itemPosition struct {
	block *block.Block
	index int
}

// batchVerifications holds functions that compute their result once, on the first goroutine that calls them.
type batchVerifications map[itemPosition]func() verifiedBatch

// startVerifications verifies the batches of a commit on other goroutines while its votes execute.
// It covers only the batches that execution would reach even if all of them had no effect, so an
// author can cause no work beyond MaxWastedMicroseconds.
func (l *Ledger) startVerifications(blocks []*block.Block) batchVerifications {
	verifications, submissionCount := batchVerifications{}, 0
	origin, clients, limit := l.membership.Origin, l.GetClients(), l.GetRules().Voting.MaxWastedMicroseconds
	addedMicroseconds := make([]uint64, len(l.state.Replicas))
	for _, delivered := range blocks {
		author, added := l.state.Replicas[delivered.Author], &addedMicroseconds[delivered.Author]
		for index, encoded := range delivered.Items {
			if author.Excluded || author.WastedMicroseconds+*added > limit {
				break
			}
			if number, _, _ := protowire.ConsumeTag(encoded); number == voteFieldNumber || number == reportFieldNumber || !l.isItemDecodable(encoded) {
				continue
			} else if number != submissionsFieldNumber {
				// The time that an accusation or an admin command wastes is not known in advance.
				*added = limit + 1
				break
			}
			var item wire.Item
			if item.UnmarshalVTUnsafe(encoded) != nil {
				continue
			}
			batch := item.GetSubmissions()
			if *added += l.estimateBatchMicroseconds(batch, len(encoded)); isVerifiable(batch) {
				submissionCount += len(batch.Submissions)
				verifications[itemPosition{delivered, index}] = sync.OnceValue(func() verifiedBatch { return verifyBatch(batch, origin, clients) })
			}
		}
	}
	if submissionCount >= minConcurrentSubmissions && !l.options.IsSequential {
		for _, verify := range verifications {
			go verify()
		}
	}
	return verifications
}

// estimateBatchMicroseconds returns the most that executeSignedItem charges for batch.
func (l *Ledger) estimateBatchMicroseconds(batch *wire.SubmissionBatch, byteCount int) uint64 {
	limits := &l.GetRules().Ledger
	microseconds := limits.ItemMicroseconds + limits.SignatureMicroseconds + uint64(byteCount)/limits.PayloadBytesPerMicrosecond
	for _, submission := range batch.GetSubmissions() {
		if microseconds += limits.SubmissionMicroseconds; len(submission.Resolution) > 0 {
			microseconds += limits.ResolutionMicroseconds
		}
	}
	return microseconds
}

// getVerifiedBatch returns the parsed claims whenever the signature is valid and the client is authorized.
func (e *execution) getVerifiedBatch(position itemPosition, batch *wire.SubmissionBatch) verifiedBatch {
	if verify := e.verifications[position]; verify != nil {
		// The claims are missing if an earlier item of this commit has authorized the client.
		if verified := verify(); !verified.hasValidSignature || verified.claims != nil || !e.GetClients().ContainsKey(batch.ClientKey) {
			return verified
		}
	}
	return verifyBatch(batch, e.membership.Origin, e.GetClients())
}
