package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/node/voter"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

// observedModel calls markAsked when it receives the claim with claimID.
type observedModel struct {
	blockedModel
	claimID   string
	markAsked func()
}

func (m observedModel) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	if call.Claim.ID == m.claimID {
		m.markAsked()
	}
	return m.blockedModel.Ask(ctx, call)
}

func TestAnnouncedClaimReachesTheModelButNotTheLedger(t *testing.T) {
	announced := testcluster.NewClaim(1)
	asked, markAsked := context.WithTimeout(t.Context(), time.Minute)
	defer markAsked()
	source := observedModel{blockedModel{model.NewCallSettings(model.HighestMaxConcurrency)}, announced.ID, markAsked}
	source.settings.InitialAdmissionLimit = 1
	cluster, _ := startBlockedCluster(t, source)
	service := dialAsGateway(t, cluster)
	for expectedCode, submissions := range map[codes.Code][][]*wire.Submission{
		codes.OK:              {{{Claim: announced.Encode()}}},
		codes.InvalidArgument: {{{Claim: []byte("{")}}, make([]*wire.Submission, voter.MaxPrefetchCount+1)},
	} {
		for _, batch := range submissions {
			_, err := service.Announce(t.Context(), &wire.SubmissionBatch{Submissions: batch})
			require.Equal(t, expectedCode, status.Code(err))
		}
	}
	<-asked.Done()
	require.ErrorIs(t, asked.Err(), context.Canceled)
	_, err := cluster.NewClient().Get(t.Context(), announced.ID)
	require.ErrorIs(t, err, client.ErrNotFound)
}
