package batches

import (
	"crypto/ed25519"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/admission"
	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// verifiedBatch is the part of a batch's execution that changes no state.
type verifiedBatch struct {
	hasValidSignature bool
	// claims is indexed like the submissions, or empty if they have not been parsed.
	claims []admission.ParsedClaim
}

func (e *Executor) parseClaim(encoded []byte) admission.ParsedClaim {
	submitted, err := claim.Parse(encoded)
	if err != nil {
		return admission.ParsedClaim{}
	}
	// Execution repeats a read that fails, and reports the error.
	hasRow, err := e.index.HasStoredRow(claim.GetOriginalID(submitted.ID))
	return admission.ParsedClaim{Claim: submitted, Facts: submitted.GetFacts(), IsHistoryUnstored: !hasRow && err == nil}
}

// verifyBatch parses the claims only if the batch is signed by an authorized client.
func (e *Executor) verifyBatch(batch *wire.SubmissionBatch) (verified verifiedBatch) {
	verify, isAuthorized := signing.VerifyMessage, e.state.GetClients().ContainsKey(batch.ClientKey)
	if isAuthorized {
		verify = signing.VerifyReplicaMessage
	}
	message := signing.BuildMessage(signing.DomainSubmission, e.state.Membership.Origin, signing.HashSubmissionBatch(batch))
	if verified.hasValidSignature = verify(batch.ClientKey, message, batch.Signature); verified.hasValidSignature && isAuthorized {
		verified.claims = make([]admission.ParsedClaim, len(batch.Submissions))
		for index, submission := range batch.Submissions {
			if len(submission.Resolution) == 0 {
				verified.claims[index] = e.parseClaim(submission.Claim)
			}
		}
	}
	return verified
}

func isVerifiable(batch *wire.SubmissionBatch) bool {
	return len(batch.GetSubmissions()) > 0 && len(batch.ClientKey) == ed25519.PublicKeySize
}

type batchVerification struct {
	batch  *wire.SubmissionBatch
	result verifiedBatch
}

type batchVerifications map[replicated.ItemPosition]*batchVerification

// selectVerifications returns the batches of a commit that PlanVerifications verifies in advance.
// It covers only the batches that execution would reach even if all of them had no effect, so an
// author can cause no work beyond MaxWastedMicroseconds.
func (e *Executor) selectVerifications(blocks []*block.Block) batchVerifications {
	verifications, limit := batchVerifications{}, e.state.GetRules().Voting.MaxWastedMicroseconds
	addedMicroseconds := make([]uint64, len(e.state.Replicas))
	for _, delivered := range blocks {
		author, added := e.state.Replicas[delivered.Author], &addedMicroseconds[delivered.Author]
		for index, encoded := range delivered.Items {
			if author.Excluded || author.WastedMicroseconds+*added > limit {
				break
			}
			if number, _, _ := protowire.ConsumeTag(encoded); number == wire.VoteFieldNumber || number == wire.ReportFieldNumber || !e.state.IsItemDecodable(encoded) {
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
			if *added += e.estimateBatchMicroseconds(batch, len(encoded)); isVerifiable(batch) {
				verifications[replicated.ItemPosition{Block: delivered, Index: index}] = &batchVerification{batch: batch}
			}
		}
	}
	return verifications
}

// estimateBatchMicroseconds returns the most that executeSignedItem charges for batch.
func (e *Executor) estimateBatchMicroseconds(batch *wire.SubmissionBatch, byteCount int) uint64 {
	limits := &e.state.GetRules().Ledger
	microseconds := limits.ItemMicroseconds + limits.SignatureMicroseconds + uint64(byteCount)/limits.PayloadBytesPerMicrosecond
	for _, submission := range batch.GetSubmissions() {
		if microseconds += limits.SubmissionMicroseconds; len(submission.Resolution) > 0 {
			microseconds += limits.ResolutionMicroseconds
		}
	}
	return microseconds
}

// getVerifiedBatch returns the parsed claims whenever the signature is valid and the client is authorized.
func (e *Executor) getVerifiedBatch(position replicated.ItemPosition, batch *wire.SubmissionBatch) verifiedBatch {
	if verification := e.verifications[position]; verification != nil {
		// The claims are missing if an earlier item of this commit has authorized the client.
		if verified := verification.result; !verified.hasValidSignature || verified.claims != nil || !e.state.GetClients().ContainsKey(batch.ClientKey) {
			return verified
		}
	}
	return e.verifyBatch(batch)
}

// PlanVerifications returns tasks that verify the batches of blocks in advance, and the number of their submissions.
// The tasks only read the state, and must finish before the commit executes.
func (e *Executor) PlanVerifications(blocks []*block.Block) (planned []func(), submissionCount int) {
	e.verifications = e.selectVerifications(blocks)
	for _, verification := range e.verifications {
		submissionCount += len(verification.batch.Submissions)
		planned = append(planned, func() { verification.result = e.verifyBatch(verification.batch) })
	}
	return planned, submissionCount
}
