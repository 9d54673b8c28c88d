package deployment

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheServiceUserWritesItsState(t *testing.T) {
	directory, serviceUserID := t.TempDir(), os.Geteuid()
	if serviceUserID == 0 {
		serviceUserID = 65534
		require.NoError(t, os.Chown(directory, serviceUserID, serviceUserID))
	}
	defer func() { getEffectiveUserID = os.Geteuid }()
	getEffectiveUserID = func() int { return 0 }
	require.ErrorContains(t, CheckServiceUser(directory), "repeat the command with sudo -u")
	getEffectiveUserID = func() int { return serviceUserID }
	require.NoError(t, CheckServiceUser(directory))
}
