package archiver

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/concurrency/delay"
)

// ChallengeTimeout gives an archiver of a bucket's owner ten attempts to answer a challenge.
const ChallengeTimeout = 10 * ownerInterval

const dropInstruction = "drop it with `quorate admin set-archive DIR/admin KEPT_URL --abandon-current`"

// ErrOwnerRunning means that an archiver of another instance of the cluster has answered a challenge.
var ErrOwnerRunning = errors.New("another instance of this cluster is running and writes the bucket")

// TakeoverOptions configures TakeOver.
type TakeoverOptions struct {
	ChallengeTimeout time.Duration
	// DiscardsArchivedRecords permits a later log generation that lacks records of the bucket.
	DiscardsArchivedRecords bool
}

// takeover is the change of the owner of one committee's objects in one bucket.
type takeover struct {
	*writer
	TakeoverOptions
	challenge string
	// checkedView is the bucket's log as of the last checkKeepsRecords, or nil.
	checkedView *archive.View
}

// TakeOver makes the cluster of options.Source the owner of its buckets, and returns the number of owners that it has replaced.
// It replaces none if an archiver of any of them is running, or if a bucket has records that the cluster lacks.
//
// An unreadable bucket is an error. The other one is still taken over if the cluster has accepted a loss since its owner,
// because the admins have then either seen the unreadable one or given it up.
func TakeOver(ctx context.Context, options Options, settings TakeoverOptions) (replacedCount int, err error) {
	if options.OpenBucket == nil {
		options.OpenBucket = bucket.Open
	}
	var (
		takeovers []*takeover
		unreadErr error
	)
	for committee := range options.Config.Committees {
		status, err := options.Source.GetAdminStatus(ctx, committee)
		if err != nil {
			return 0, err
		}
		var readable []*takeover
		for _, url := range status.Archives {
			t := &takeover{writer: &writer{Options: options, committee: committee, bucketName: url}, TakeoverOptions: settings}
			if err := t.checkReadable(ctx); err != nil {
				unreadErr = errors.Join(unreadErr, t.annotateError(err))
			} else {
				readable = append(readable, t)
			}
		}
		if len(readable) == 0 && len(status.Archives) > 0 {
			return 0, unreadErr
		}
		for _, t := range readable {
			if err := t.challengeOwner(ctx, takeovers, len(readable) < len(status.Archives)); err != nil {
				return 0, errors.Join(unreadErr, t.annotateError(err))
			} else if t.challenge != "" {
				takeovers = append(takeovers, t)
			}
		}
	}
	if replacedCount, err = replaceOwners(ctx, takeovers, settings.ChallengeTimeout); err == nil && unreadErr != nil {
		err = fmt.Errorf("%w; the cluster owns its other bucket, so payments resume; repeat the command once that one is readable, or, if it is lost, %s",
			unreadErr, dropInstruction)
	}
	return replacedCount, err
}

// replaceOwners finishes takeovers unless one of their challenges is answered within challengeTimeout.
func replaceOwners(ctx context.Context, takeovers []*takeover, challengeTimeout time.Duration) (replacedCount int, err error) {
	if len(takeovers) == 0 || !delay.Sleep(ctx, challengeTimeout) {
		return 0, ctx.Err()
	}
	owners, versions := make([]owner, len(takeovers)), make([]bucket.Version, len(takeovers))
	for position, t := range takeovers {
		if owners[position], versions[position], err = t.readOwner(ctx); err == nil {
			err = t.checkUnanswered(ctx, owners[position])
		}
		if err != nil {
			return 0, t.annotateError(err)
		}
	}
	for position, t := range takeovers {
		if t.isOwner(owners[position]) {
			continue
		}
		if err = t.fenceCheckpoint(ctx); err == nil {
			err = t.writeOwner(ctx, owner{}, versions[position])
		}
		if err != nil {
			return position, t.annotateError(err)
		}
	}
	return len(takeovers), nil
}

func (t *takeover) isOwner(stored owner) bool {
	return t.checkOwner(stored) == nil && t.hasOwnerProcesses(stored)
}

func (t *takeover) annotateError(err error) error {
	return fmt.Errorf("committee %d cannot take over %s: %w", t.committee, t.bucketName, err)
}

func (t *takeover) checkReadable(ctx context.Context) error {
	objects, err := t.OpenBucket(t.bucketName)
	if err == nil {
		_, err = archive.ListGenerations(ctx, objects, t.committee)
	}
	return err
}

// challengeOwner sets t.challenge unless the cluster owns the bucket, or one of earlier has challenged it through another URL.
func (t *takeover) challengeOwner(ctx context.Context, earlier []*takeover, isOtherBucketUnread bool) error {
	if _, err := t.openBucket(ctx); err != nil {
		return err
	}
	if err := t.checkRehearsal(ctx); err != nil {
		return err
	}
	stored, version, err := t.readOwner(ctx)
	if err != nil && !isMissingOrCorrupt(err) {
		return err
	}
	if slices.ContainsFunc(earlier, func(other *takeover) bool { return other.challenge == stored.Challenge }) {
		return nil
	}
	for err = t.checkOwner(stored); errors.Is(err, errTooFewNodes) && delay.Sleep(ctx, publishInterval); {
		err = t.checkOwner(stored)
	}
	if !errors.Is(err, errNotOwner) && (err != nil || t.hasOwnerProcesses(stored)) {
		return err
	}
	if isOtherBucketUnread && stored.Generation >= t.generation {
		return errors.New("its owner may still release payments through the unreadable bucket; make that readable, or, if it is lost, " + dropInstruction)
	}
	if err := t.checkKeepsRecords(ctx); err != nil {
		return err
	}
	return t.writeChallenge(ctx, stored, version)
}

func (t *takeover) writeChallenge(ctx context.Context, stored owner, version bucket.Version) error {
	t.challenge = rand.Text()
	stored.Challenge = t.challenge
	return putJSON(ctx, t.objects, t.getOwnerKey(), stored, version)
}

// checkUnanswered returns nil if stored still has the challenge, or if an archiver of this cluster has removed it.
func (t *takeover) checkUnanswered(ctx context.Context, stored owner) error {
	switch {
	case t.isOwner(stored):
		return nil
	case stored.Challenge == "":
		return fmt.Errorf("%w; if this cluster is a rehearsal, give it a bucket of its own with `quorate admin set-archive --abandon-current`", ErrOwnerRunning)
	case stored.Challenge != t.challenge:
		return errors.New("another takeover has begun meanwhile; repeat this one")
	}
	return t.checkKeepsRecords(ctx)
}

// fenceCheckpoint gives the checked checkpoint another version, by moving its first signature to the end. A write of the
// previous owner that is still in flight expects the old version, and so can release no payment however late it arrives.
func (t *takeover) fenceCheckpoint(ctx context.Context) error {
	view := t.checkedView
	if view == nil {
		return nil
	}
	text, signatures, _ := strings.Cut(string(view.GetNote()), "\n\n")
	first, others, _ := strings.Cut(signatures, "\n")
	return t.objects.Put(ctx, view.GetKey(archive.CheckpointName), []byte(text+"\n\n"+others+first+"\n"), view.Version)
}

func (t *takeover) checkKeepsRecords(ctx context.Context) error {
	view, err := t.findArchivedLog(ctx)
	switch t.checkedView = view; {
	case view == nil:
		return err
	case view.Generation > t.generation:
		return fmt.Errorf("it has log generation %d, and the cluster has generation %d; restore the cluster from it", view.Generation, t.generation)
	case view.Generation < t.generation && t.DiscardsArchivedRecords:
		return nil
	}
	if err = t.checkConsistency(ctx, view); err == nil {
		return nil
	}
	return fmt.Errorf("%w; another instance of this cluster may have written them and made their payments; "+
		"do not run take-over on a rehearsal copy; on the only instance, if accept-loss has voided them on purpose, pass --discard-archived-records", err)
}
