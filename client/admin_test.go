package client

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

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
