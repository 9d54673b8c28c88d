package node

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/node/answerstore"
	"github.com/lorvane/quorate/internal/node/voter"
)

// The claims of one request are read from the archive within archivedClaimsTimeout, archivedClaimConcurrency at a time.
const archivedClaimsTimeout, archivedClaimConcurrency = 30 * time.Second, 16

// The data directory holds the answers whose votes are not ordered, and the subjects of the model calls in progress.
const answersDirectoryName, openCallsFileName = "answers", "open-calls.log"

// spoolFileName exists only between the creation and the unlinking of the file.
const spoolFileName = "spool"

// newModelVoter connects the ledger's requests for ballots to the node's model.
func newModelVoter(n *node, options Options) *voter.Voter {
	lostSamples, err := readLostSamples(n.config.Directory, deployment.LostSamplesFileName)
	openCalls, openCallsError := readLostSamples(n.dataDirectory, openCallsFileName)
	openCalls.inheritEntries()
	if err := errors.Join(err, openCallsError); err != nil {
		n.logger.Error("some ballots with lost samples are unknown, so they will be drawn again", "error", err)
	}
	answers, err := answerstore.Open(n.disk.FileSystem, filepath.Join(n.dataDirectory, answersDirectoryName))
	if err != nil {
		n.logger.Error("some saved answers are unreadable, so their ballots cannot approve", "error", err)
	}
	for _, reason := range voter.ListAbstentionReasons() {
		n.metrics.votes.WithLabelValues(reason)
	}
	return voter.New(voter.Config{
		LostSubjects: lostSamples.listSubjects(), SaveLostSubjects: lostSamples.saveSubjects, Answers: answers,
		SaveOpenSubjects: openCalls.saveSubjects, WasInterrupted: openCalls.isInherited,
		HasForeignRival: func(subject claim.Digest, form claim.Form, includesAbstentions bool) bool {
			n.executor.mutex.Lock()
			defer n.executor.mutex.Unlock()
			return n.replica.HasForeignRival(subject, form, includesAbstentions)
		},
		HasCurrentLedger: func() bool {
			n.executor.mutex.Lock()
			defer n.executor.mutex.Unlock()
			return n.replica.HasCurrentLedger()
		},
		SpoolPath:   filepath.Join(n.dataDirectory, spoolFileName),
		Model:       options.Model,
		Evaluator:   applyHook(options.Hooks.WrapEvaluator, voter.Evaluator(voter.ModelEvaluator{Model: options.Model, Expiry: n.config.Expiry})),
		Disperser:   renewingDisperser{applyHook(options.Hooks.WrapDisperser, voter.Disperser(n.rationales)), n},
		OfferSample: n.rationales.OfferSample, HasLateVote: n.replica.HasLateVote,
		GetPolicy: func() *checker.Policy { return n.view.Load().ledger.GetPolicy() },
		Deliver:   n.deliverVote, Release: n.releaseBallot, Seed: rand.Uint64(), Expiry: n.config.Expiry, Logger: n.logger, Registerer: n.metrics.registry,
		IsLearner: !n.replica.GetMembership().GetVoters().Contains(n.config.Replica),
	})
}

// newRunContext returns a context that ends after ctx. With isDrained, that waits for the votes on the open model calls.
func (n *node) newRunContext(ctx context.Context, isDrained bool) (context.Context, context.CancelCauseFunc) {
	if !isDrained {
		return context.WithCancelCause(ctx)
	}
	runContext, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	stopDrain := context.AfterFunc(ctx, func() {
		if running := n.drainedVoter.Load(); running != nil {
			running.Drain(runContext)
		}
		cancel(context.Cause(ctx))
	})
	context.AfterFunc(runContext, func() { stopDrain() })
	return runContext, cancel
}

// releaseBallot leaves subject to the next Advance of the executor, which the timers of the replica bring.
func (n *node) releaseBallot(subject claim.Digest) {
	n.votesMutex.Lock()
	defer n.votesMutex.Unlock()
	n.hostResults.Released = append(n.hostResults.Released, subject)
}

// supplyArchivedClaims reads the claims of late ballots that a restore or an eviction has removed from the node.
func (n *node) supplyArchivedClaims(ctx context.Context, recordIndexes []uint64) {
	readContext, cancel := context.WithTimeout(ctx, archivedClaimsTimeout)
	defer cancel()
	claims := make([]voting.ArchivedClaim, len(recordIndexes))
	var reads errgroup.Group
	reads.SetLimit(archivedClaimConcurrency)
	for position, recordIndex := range recordIndexes {
		reads.Go(func() (err error) {
			claims[position].RecordIndex = recordIndex
			claims[position].Claim, err = n.readArchivedClaim(readContext, recordIndex)
			return err
		})
	}
	if err := reads.Wait(); err != nil && ctx.Err() == nil {
		n.logger.Warn("the archive has not supplied a claim that awaits the ballot of this replica; the node will read it again", "error", err)
	}
	n.votesMutex.Lock()
	n.hostResults.Claims = append(n.hostResults.Claims, claims...)
	n.votesMutex.Unlock()
	n.executor.requestAdvance()
}

// readArchivedClaim returns nil if the record at recordIndex is not certified yet.
func (n *node) readArchivedClaim(ctx context.Context, recordIndex uint64) (*claim.Claim, error) {
	current := n.view.Load()
	event, err := current.readArchivableEvent(recordIndex)
	if event == nil || ctx.Err() != nil {
		return nil, cmp.Or(err, ctx.Err())
	}
	bundle, _, err := n.evictionVerifier.Buckets.ReadAudit(ctx, current.ledger.GetArchiveURLs(), event)
	if err != nil {
		return nil, err
	}
	bundle.Claim.History = bundle.History
	return bundle.Claim, nil
}
