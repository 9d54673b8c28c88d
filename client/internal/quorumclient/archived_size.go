package quorumclient

import (
	"context"
	"math"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// NoArchive is the archived size of a committee without a bucket.
const NoArchive = math.MaxUint64

// archivedSize is the largest size that a quorum has reported in one generation.
type archivedSize struct {
	mutex      sync.Mutex
	generation uint32
	size       uint64
}

// getArchiveWatermark derives the watermark of a node of an earlier release, which it takes to be in generation.
func getArchiveWatermark(notification *wire.Notification, generation uint32) *wire.ArchiveWatermark {
	if notification.ArchiveWatermark != nil {
		return notification.ArchiveWatermark
	}
	watermark := &wire.ArchiveWatermark{
		Generation: generation, Size: notification.ArchivedLogSize, RequiredSize: notification.GetArchivedLogSize(), MembershipEpoch: notification.MembershipEpoch,
	}
	if watermark.RequiredSize == 0 {
		watermark.RequiredSize = notification.CertifiedLogSize
	}
	return watermark
}

// GetArchivedSize returns the number of records that a quorum has found in a bucket, or NoArchive. f nodes can
// neither raise nor lower it, and while the committee has an archive, it falls only with a new generation.
func (c *Committee) GetArchivedSize() uint64 {
	var (
		voters       = c.GetVoters()
		generation   = c.GetGeneration()
		watermarks   []*wire.ArchiveWatermark
		archiveCount int
	)
	for _, n := range voters.Nodes {
		if watermark := n.archiveWatermark.Load(); watermark != nil && watermark.Generation == generation {
			if watermarks = append(watermarks, watermark); watermark.Size != nil {
				archiveCount++
			}
		}
	}
	if archiveCount < voters.WeakQuorumSize && len(watermarks)-archiveCount >= voters.WeakQuorumSize {
		return NoArchive
	}
	return c.raiseArchivedSize(voters, generation, watermarks)
}

// raiseArchivedSize takes watermarks of generation from different voters, and returns the archived size of that generation.
func (c *Committee) raiseArchivedSize(voters *Voters, generation uint32, watermarks []*wire.ArchiveWatermark) uint64 {
	known := &c.archivedSize
	known.mutex.Lock()
	defer known.mutex.Unlock()
	if generation < known.generation {
		return 0
	} else if generation > known.generation {
		known.generation, known.size = generation, 0
	}
	if sizes := listSorted(watermarks, (*wire.ArchiveWatermark).GetSize); len(sizes) >= voters.Quorum {
		known.size = max(known.size, sizes[len(sizes)-voters.Quorum])
	}
	return known.size
}

func listSorted(watermarks []*wire.ArchiveWatermark, getValue func(*wire.ArchiveWatermark) uint64) []uint64 {
	values := make([]uint64, len(watermarks))
	for position, watermark := range watermarks {
		values[position] = getValue(watermark)
	}
	slices.Sort(values)
	return values
}

// WaitForShownPayments reports whether GetArchivedSize, or else readCount, covers every payment that any client has shown before the call.
// It returns false if neither does once timeout is closed, and an error if no quorum answers before ctx ends.
//
// A quorum has reported each shown record, and any two quorums share an honest node. The largest required size of any quorum thus
// bounds the shown records. The lowest such bound counts, so f nodes cannot prolong the wait.
func (c *Committee) WaitForShownPayments(ctx context.Context, timeout <-chan struct{}, readCount uint64) (isReached bool, err error) {
	if c.GetArchivedSize() == NoArchive {
		return true, nil
	}
	generation, maxShownCount := c.GetGeneration(), uint64(math.MaxUint64)
	err = PollNodesInEpoch(ctx, c, func(ctx context.Context, n *Node) (*wire.ArchiveWatermark, uint32, error) {
		watermark, err := n.fetchArchiveWatermark(ctx)
		if err == nil && watermark.Generation != generation {
			err = errGenerationChanged
		}
		return watermark, watermark.GetMembershipEpoch(), err
	}, func(voters *Voters, watermarks []*wire.ArchiveWatermark) bool {
		if len(watermarks) < voters.Quorum {
			return false
		}
		maxShownCount = min(maxShownCount, listSorted(watermarks, (*wire.ArchiveWatermark).GetRequiredSize)[voters.Quorum-1])
		isReached = max(c.raiseArchivedSize(voters, generation, watermarks), c.GetArchivedSize(), readCount) >= maxShownCount
		select {
		case <-timeout:
			return true
		default:
			return isReached
		}
	})
	return isReached, err
}

// fetchArchiveWatermark returns the last report of a node of an earlier release, which cannot be asked for a current one.
func (n *Node) fetchArchiveWatermark(ctx context.Context) (*wire.ArchiveWatermark, error) {
	watermark, err := n.GetService().GetArchiveWatermark(ctx, &wire.ArchiveWatermarkRequest{})
	if reported := n.archiveWatermark.Load(); status.Code(err) == codes.Unimplemented && reported != nil {
		return reported, nil
	}
	return watermark, err
}
