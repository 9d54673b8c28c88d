package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/verify"
)

const maxConcurrentEpochReads = 32

// ErrCorrupt means that an object exists but fails verification.
var ErrCorrupt = errors.New("the object is corrupt")

// ErrOtherInstance means that a bucket has the cluster's keys, and a log generation that the reader's cluster has not accepted.
var ErrOtherInstance = errors.New("the bucket has the log of another instance of this cluster")

func newCorruptError(key string, cause error) error {
	return fmt.Errorf("%s: %w: %w", key, ErrCorrupt, cause)
}

// Log is one generation of a committee's log in a bucket. It is safe for concurrent use.
type Log struct {
	Committee  int
	Generation uint32
	Manifest   Manifest

	objects  bucket.Reader
	verifier *verify.Verifier
	// chain caches the verified epoch certificates.
	chain atomic.Pointer[epochchain.Chain]
	// lastView saves the signature checks of a poll that finds the same checkpoint.
	lastView atomic.Pointer[View]
}

// ListGenerations returns the archived generations of committee in ascending order.
func ListGenerations(ctx context.Context, objects bucket.Reader, committee int) (generations []uint32, err error) {
	names, err := objects.List(ctx, getManifestDirectory(committee), "", checkpoint.MaxGeneration+1)
	for _, name := range names {
		if generation, err := strconv.ParseUint(name, 10, 32); err == nil {
			generations = append(generations, uint32(generation))
		}
	}
	return generations, err
}

// OpenNewestView returns the view of the newest archived generation of committee.
func OpenNewestView(ctx context.Context, objects bucket.Reader, config *cluster.Config, committee int) (*View, error) {
	generations, err := ListGenerations(ctx, objects, committee)
	if err != nil {
		return nil, err
	}
	var newest uint32
	if len(generations) > 0 {
		newest = generations[len(generations)-1]
	}
	log, err := OpenLog(ctx, objects, config, committee, newest)
	if err != nil {
		return nil, err
	}
	return log.ReadView(ctx)
}

// OpenLog verifies the manifest of generation.
func OpenLog(ctx context.Context, objects bucket.Reader, config *cluster.Config, committee int, generation uint32) (*Log, error) {
	if committee < 0 || committee >= len(config.Committees) {
		return nil, fmt.Errorf("committee %d does not exist; the cluster has %d", committee, len(config.Committees))
	}
	chain, err := epochchain.New(config, committee)
	if err != nil {
		return nil, err
	}
	key := GetManifestKey(committee, generation)
	manifest, _, err := ReadJSON[Manifest](ctx, objects, key)
	switch {
	case err != nil:
		return nil, err
	case manifest.FormatVersion != FormatVersion:
		return nil, fmt.Errorf("%s: format_version is %d; this release reads version %d", key, manifest.FormatVersion, FormatVersion)
	case manifest.GenesisDigest != chain.GetMembership().GenesisDigest:
		return nil, fmt.Errorf("%s: genesis_digest is not that of cluster %s, so the archive belongs to another cluster", key, config.ID)
	case manifest.IsRehearsal && !config.IsRehearsal:
		return nil, fmt.Errorf("%s: %w, which is a rehearsal", key, ErrOtherInstance)
	}
	// ReadView reads the epochs that the acceptance omits, and only then can verify its signatures.
	if chain, err = chain.RestoreAcceptance(manifest.LossAcceptance, 0); err != nil || chain.GetGeneration() != generation {
		return nil, newCorruptError(key, errors.Join(fmt.Errorf("loss_acceptance does not start generation %d", generation), err))
	}
	log := &Log{Committee: committee, Generation: generation, Manifest: manifest, objects: objects}
	log.chain.Store(chain)
	log.verifier, err = verify.New(config)
	return log, err
}

// CheckGenerationKnown returns ErrOtherInstance unless the generation is the one that the JSON knownAcceptance has started,
// or an earlier one. A copy of the cluster can sign any other, so no node may learn a generation from a bucket.
func (l *Log) CheckGenerationKnown(knownAcceptance []byte) error {
	archived := l.chain.Load().Acceptance
	known, _ := checkpoint.ParseLossAcceptance(knownAcceptance) // It is nil in generation 0.
	if archived == nil || known != nil && (archived.Generation < known.Generation || bytes.Equal(archived.ComputeDigest(), known.ComputeDigest())) {
		return nil
	}
	return fmt.Errorf("%w, in generation %d", ErrOtherInstance, l.Generation)
}

// ReadView returns the log as of its stored checkpoint, whose signatures it verifies.
func (l *Log) ReadView(ctx context.Context) (*View, error) {
	key := l.GetKey(CheckpointName)
	note, version, err := l.objects.Get(ctx, key, MaxMetadataBytes)
	if err != nil {
		return nil, err
	}
	if last := l.lastView.Load(); last != nil && last.Version == version && last.note == string(note) {
		return new(*last), nil
	}
	asserted, err := checkpoint.ParseUnverified(note)
	if err != nil {
		return nil, newCorruptError(key, err)
	}
	chain, err := l.readEpochs(ctx, asserted.Epoch)
	if err != nil {
		return nil, err
	}
	certified, err := chain.VerifyNote(note)
	if err != nil {
		return nil, newCorruptError(key, err)
	}
	view := &View{Log: l, Checkpoint: certified, Version: version, note: string(note), epochs: chain.Certificates[:certified.Epoch:certified.Epoch]}
	l.lastView.Store(new(*view))
	return view, nil
}

// readEpochs extends the cached chain up to lastEpoch, and keeps its progress after an error.
func (l *Log) readEpochs(ctx context.Context, lastEpoch uint32) (chain *epochchain.Chain, err error) {
	chain = l.chain.Load()
	for knownEpoch := chain.GetEpoch(); knownEpoch < lastEpoch; knownEpoch = chain.GetEpoch() {
		count := min(lastEpoch-knownEpoch, maxConcurrentEpochReads)
		certificates, readErrors := make([][]byte, count), make([]error, count)
		var reads sync.WaitGroup
		for offset := range count {
			reads.Go(func() {
				certificates[offset], _, readErrors[offset] = l.objects.Get(ctx, l.GetEpochKey(knownEpoch+offset+1), MaxMetadataBytes)
			})
		}
		reads.Wait()
		if failed := slices.IndexFunc(readErrors, func(err error) bool { return err != nil }); failed >= 0 {
			certificates = certificates[:failed]
		}
		chain, err = chain.Extend(knownEpoch, certificates)
		l.chain.Store(chain)
		chain.ShareEpochs(l.verifier)
		if err != nil {
			return nil, newCorruptError(l.GetEpochKey(chain.GetEpoch()+1), err)
		}
		// An acceptance may have supplied an epoch whose read has failed.
		switch nextOffset := chain.GetEpoch() - knownEpoch; {
		case nextOffset >= count:
		case readErrors[nextOffset] != nil:
			return nil, readErrors[nextOffset]
		case nextOffset == 0:
			return nil, newCorruptError(l.GetEpochKey(knownEpoch+1), errors.New("an accepted loss has voided the epoch"))
		}
	}
	return chain, nil
}
