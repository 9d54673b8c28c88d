package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPeerOfFormat1StopsOnlyANodeThatIsReadyOnAnEmptyLog(t *testing.T) {
	var failure error
	service := &clientService{fail: func(err error) { failure = err }}
	require.NoError(t, service.checkMigratingPeer(&view{ready: true}))
	service.migratingPeer.Store(new(3))
	require.NoError(t, service.checkMigratingPeer(&view{}))
	require.NoError(t, service.checkMigratingPeer(&view{ready: true, logSize: 1}))
	require.NoError(t, failure)
	require.Equal(t, errNotReady, service.checkMigratingPeer(&view{ready: true}))
	require.ErrorContains(t, failure, "replica 3 reports data of format 1")
}
