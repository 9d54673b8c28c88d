package archivesim

import (
	"context"
	"math"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/node/restore"
)

// lyingReplica reports that it has read back every record.
type lyingReplica struct{ *replica.Replica }

func (r lyingReplica) SetHostState(state replica.HostState) {
	state.VerifiedPrefix.FirstIndex, state.VerifiedPrefix.Size = 0, math.MaxUint64
	r.Replica.SetHostState(state)
}

// restoreNode makes the calls of `quorate restore`, with namedURLs as --archive.
func restoreNode(ctx context.Context, config *deployment.NodeConfig, namedURLs []string) error {
	buckets, err := restore.FindBuckets(ctx, config, namedURLs)
	if err == nil {
		_, err = restore.FillNode(ctx, config, deployment.GetDataDirectory(config.Directory), buckets)
	}
	return err
}

// verifyArchive makes the calls of `quorate archive verify --allow-lost`, with signedNote as --extends.
func verifyArchive(ctx context.Context, objects bucket.Reader, config *cluster.Config, signedNote string) (summary archive.EvidenceSummary, _ error) {
	view, err := archive.OpenNewestView(ctx, objects, config, 0)
	if err != nil {
		return summary, err
	}
	if err := view.CheckExtends(ctx, signedNote); err != nil {
		return summary, err
	}
	if err := view.VerifyRecords(ctx); err != nil {
		return summary, err
	}
	if _, err := view.VerifySnapshots(ctx); err != nil {
		return summary, err
	}
	return view.VerifyEvidence(ctx)
}
