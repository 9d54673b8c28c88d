package client

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client/internal/statusmerge"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/record"
)

func TestClientsFollowTheReplacementOfEveryKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	epochDirectory := t.TempDir()
	admin, c := f.newClient(adminKey, Options{}), f.newClient(clientKey, Options{EpochDirectory: epochDirectory})
	oldResult := f.decideClaim(c, newClaim("A"))
	for replica, n := range f.nodes {
		key := deriveReplacementKey(replica)
		event, err := admin.Administer(f.ctx, 0, record.AdminCommand{
			Action: record.ActionReplaceReplica, Replica: replica, VerifierKey: simkeys.FormatVerifierKey(replica, key),
		})
		require.NoError(t, err)
		require.NoError(t, f.verifier.VerifyEvent(event))
		n.stopServer()
		n.startServer()
		require.Len(t, f.decideClaim(c, newClaim(fmt.Sprint("A~", replica))).Certificate.Epochs, replica+1)
	}
	require.NoError(t, f.verifier.VerifyResult(oldResult))

	result, err := f.newClient(clientKey, Options{EpochDirectory: epochDirectory}).Get(f.ctx, "A")
	require.NoError(t, err)
	require.NoError(t, f.verifier.VerifyResult(result))
	require.Equal(t, oldResult.Decision, result.Decision)
}

func TestAdministerReportsRejections(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	command := record.AdminCommand{Action: record.ActionReinstateReplica, Replica: 3}
	_, err := f.newClient(clientKey, Options{}).Administer(f.ctx, 0, command)
	require.ErrorContains(t, err, "not the admin_key")

	var recorder itemRecorder
	f.setScript(0, faultLimit, recorder.newScript())
	admin := f.newClient(adminKey, Options{})
	_, err = admin.Administer(f.ctx, 1, command)
	require.ErrorContains(t, err, "committee 1 does not exist")
	_, err = admin.Administer(f.ctx, 0, command)
	require.ErrorIs(t, err, ErrCommandRejected)
	require.ErrorContains(t, err, "replica 3 is not excluded")
}

func TestClientThatMissedEveryReplacementConnects(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		admin := f.newClient(adminKey, Options{})
		for replica, n := range f.nodes {
			_, err := admin.Administer(f.ctx, 0, record.AdminCommand{
				Action: record.ActionReplaceReplica, Replica: replica, VerifierKey: simkeys.FormatVerifierKey(replica, deriveReplacementKey(replica)),
			})
			require.NoError(t, err)
			n.stopServer()
			n.startServer()
		}
		f.setScript(0, len(f.nodes), script{showsEpochs: true})
		require.Len(t, f.decideClaim(f.newClient(clientKey, Options{}), newClaim("A")).Certificate.Epochs, len(f.nodes))
	})
}

func TestAdminStatusIncludesEveryCertifiedCommand(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		admin, stale := f.newClient(adminKey, Options{}), mustGet(f.nodes[0].GetStatus(f.ctx, nil)).Status
		command := record.AdminCommand{Action: record.ActionRevokeClientKey, Name: "gateway"}
		_, err := admin.Administer(f.ctx, 0, command)
		require.NoError(t, err)
		// One liar and f lagging nodes are a majority of the first quorum of replies.
		f.setScript(0, faultLimit+1, editReplies(func(reply *wire.StatusResponse) { reply.Status = stale }))
		f.setScript(quorum, replicaCount, interceptMethod("GetStatus", func(call scriptedCall) (any, error) {
			time.Sleep(time.Millisecond)
			return call.serve()
		}))
		require.Len(t, mustGet(admin.GetCommitteeStatus(f.ctx, 0)).ClientKeys, 1)
		require.Empty(t, mustGet(admin.GetAdminStatus(f.ctx, 0)).ClientKeys)
		require.EqualValues(t, 2, mustGet(admin.ProposeCommand(f.ctx, 0, command)).Command.Sequence)
		time.Sleep(time.Second)
	})
}

func TestStatusIsReadableWhileAReplicaKeepsChangingItsVersions(t *testing.T) {
	var reports []any
	for commitIndex := range quorum {
		version := fmt.Sprint("v", commitIndex)
		reports = append(reports, mustGet(statusmerge.DecodeReport(mustGet(json.Marshal(record.Status{
			Replicas: []record.ReplicaStatus{{Version: version, PromptVersion: version}, {Version: "stable"}},
			Families: []record.FamilyStatus{{PromptVersions: []string{version}}},
		})))))
	}
	status, err := statusmerge.MergeReports(reports, faultLimit+1)
	require.NoError(t, err)
	require.Equal(t, []record.ReplicaStatus{{}, {Version: "stable"}}, status.Replicas)
}

func TestAdminCommandOutlastsAColdStartWithinItsDeadline(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		admin, readyTime := f.newClient(adminKey, Options{}), time.Now().Add(3*DefaultReadTimeout)
		f.setScript(0, replicaCount, interceptMethod("GetStatus", func(call scriptedCall) (any, error) {
			if time.Now().Before(readyTime) {
				return call.stallCall()
			}
			return call.serve()
		}))
		command := record.AdminCommand{Action: record.ActionReplaceReplica, VerifierKey: simkeys.FormatVerifierKey(0, deriveReplacementKey(0))}
		_, err := admin.Administer(context.WithoutCancel(f.ctx), 0, command)
		require.ErrorIs(t, err, ErrUnavailable, "a context without a deadline")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = admin.Administer(ctx, 0, command)
		require.NoError(t, err)
	})
}
