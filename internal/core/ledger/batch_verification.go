package ledger

import (
	"crypto/ed25519"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// verifiedBatch is the part of a batch's execution that changes no state.
type verifiedBatch struct {
	hasValidSignature bool
	// claims is indexed like the submissions, or empty if they have not been parsed.
	claims []parsedClaim
}

// parsedClaim is the zero value if the submission holds no valid claim.
type parsedClaim struct {
	claim *claim.Claim
	facts claim.Facts
	// isHistoryUnstored is true if the store is known to have no row of the history. Rows change only between commits.
	isHistoryUnstored bool
}

// exceedsClaimSize reports whether the active rules refuse a size that claim.Parse may accept.
func (l *Ledger) exceedsClaimSize(encoded []byte) bool {
	return len(encoded) > claim.MaxBytes && !l.GetRules().Histories.ExemptsAttemptFromSize
}

func (l *Ledger) parseClaim(encoded []byte) parsedClaim {
	submitted, err := claim.Parse(encoded)
	if err != nil {
		return parsedClaim{}
	}
	// Execution repeats a read that fails, and reports the error.
	hasRow, err := l.index.HasStoredRow(claim.GetOriginalID(submitted.ID))
	return parsedClaim{submitted, submitted.GetFacts(), !hasRow && err == nil}
}

// verifyBatch parses the claims only if the batch is signed by an authorized client.
func (l *Ledger) verifyBatch(batch *wire.SubmissionBatch) (verified verifiedBatch) {
	verify, isAuthorized := signing.VerifyMessage, l.GetClients().ContainsKey(batch.ClientKey)
	if isAuthorized {
		verify = signing.VerifyReplicaMessage
	}
	message := signing.BuildMessage(signing.DomainSubmission, l.membership.Origin, signing.HashSubmissionBatch(batch))
	if verified.hasValidSignature = verify(batch.ClientKey, message, batch.Signature); verified.hasValidSignature && isAuthorized {
		verified.claims = make([]parsedClaim, len(batch.Submissions))
		for index, submission := range batch.Submissions {
			if len(submission.Resolution) == 0 {
				verified.claims[index] = l.parseClaim(submission.Claim)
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

type batchVerification struct {
	batch  *wire.SubmissionBatch
	result verifiedBatch
}

type batchVerifications map[itemPosition]*batchVerification

// selectVerifications returns the batches of a commit that prepareCommit verifies in advance.
// It covers only the batches that execution would reach even if all of them had no effect, so an
// author can cause no work beyond MaxWastedMicroseconds.
func (l *Ledger) selectVerifications(blocks []*block.Block) batchVerifications {
	verifications, limit := batchVerifications{}, l.GetRules().Voting.MaxWastedMicroseconds
	addedMicroseconds := make([]uint64, len(l.state.Replicas))
	for _, delivered := range blocks {
		author, added := l.state.Replicas[delivered.Author], &addedMicroseconds[delivered.Author]
		for index, encoded := range delivered.Items {
			if author.Excluded || author.WastedMicroseconds+*added > limit {
				break
			}
			if number, _, _ := protowire.ConsumeTag(encoded); number == wire.VoteFieldNumber || number == wire.ReportFieldNumber || !l.isItemDecodable(encoded) {
				continue
			} else if number != wire.SubmissionsFieldNumber {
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
				verifications[itemPosition{delivered, index}] = &batchVerification{batch: batch}
			}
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
	if verification := e.verifications[position]; verification != nil {
		// The claims are missing if an earlier item of this commit has authorized the client.
		if verified := verification.result; !verified.hasValidSignature || verified.claims != nil || !e.GetClients().ContainsKey(batch.ClientKey) {
			return verified
		}
	}
	return e.verifyBatch(batch)
}
