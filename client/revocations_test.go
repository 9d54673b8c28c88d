package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func (n *fakeNode) ListRevocations(_ context.Context, request *wire.RevocationsRequest) (*wire.RevocationsResponse, error) {
	n.committee.mutex.Lock()
	defer n.committee.mutex.Unlock()
	// The short page makes a reader ask again.
	return &wire.RevocationsResponse{RecordIndexes: n.committee.ledger.GetView().GetRevokedTokens().ListRecordIndexes(request.KnownCount, 2)}, nil
}

func TestFaultyAndLaggingNodesCannotHideARevocation(t *testing.T) {
	reportIndexes := func(indexes ...uint64) script {
		return editReplies(func(reply *wire.RevocationsResponse) { reply.RecordIndexes = indexes })
	}
	for name, faulty := range map[string]script{
		"none": reportIndexes(), "only the last": reportIndexes(3), "always the first": reportIndexes(1), "a decision": reportIndexes(0),
		"an unknown record": reportIndexes(99), "silence": interceptMethod("ListRevocations", scriptedCall.stallCall),
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t)
				writer := f.newClient(clientKey, Options{})
				f.decideClaim(writer, newClaim("a"))
				f.setScript(0, faultLimit, faulty)
				for _, digestByte := range []byte{1, 2, 2, 3} {
					require.NoError(t, writer.RevokeToken(f.ctx, claim.Digest{digestByte}, "ada"))
				}

				// Only the slowest nodes of the quorum report the revocations.
				f.setScript(faultLimit, quorum-1, reportIndexes())
				f.setScript(quorum-1, replicaCount, interceptMethod("ListRevocations", func(call scriptedCall) (any, error) {
					delay.Sleep(call.ctx, time.Second)
					return call.serve()
				}))
				revocations := mustGet(f.newClient(clientKey, Options{}).ReadRevocations(f.ctx, 0))
				require.Len(t, revocations, 3)
				for index, revocation := range revocations {
					require.Equal(t, claim.Digest{byte(index + 1)}, revocation.TokenDigest)
				}
			})
		})
	}
}
