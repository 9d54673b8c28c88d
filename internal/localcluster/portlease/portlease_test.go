package portlease

import (
	"net"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestLeasesAreDisjoint(t *testing.T) {
	const portCount = blockSize + 1
	leasedPorts := map[int]bool{}
	for range 40 {
		lease, err := Acquire(portCount)
		require.NoError(t, err)
		defer lease.Release()
		for port := lease.FirstPort; port < lease.FirstPort+portCount; port++ {
			require.False(t, leasedPorts[port], "port %d is in two leases", port)
			require.Less(t, port, 32768)
			leasedPorts[port] = true
		}
	}
}

func TestCheckAddressReportsPortInUse(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	require.ErrorIs(t, CheckAddress(listener.Addr().String()), syscall.EADDRINUSE)
}

func TestCheckAddressLeavesThePortFreeWhileChildrenStart(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can shut down a listening socket")
	}
	lease, err := Acquire(1)
	require.NoError(t, err)
	defer lease.Release()
	children, ctx := errgroup.WithContext(t.Context())
	for range 200 {
		children.Go(exec.Command("true").Run)
	}
	go func() { _ = children.Wait() }() // Wait cancels ctx.
	for ctx.Err() == nil {
		require.NoError(t, CheckAddress(lease.GetAddress(0)))
	}
	require.NoError(t, children.Wait())
}

func TestAcquireRefusesMorePortsThanExist(t *testing.T) {
	_, err := Acquire(blockSize*blockCount + 1)
	require.ErrorContains(t, err, "consecutive ports")
}

func TestLeasesLieBelowEveryEphemeralRange(t *testing.T) {
	lease, err := Acquire(blockSize)
	require.NoError(t, err)
	defer lease.Release()
	require.Less(t, lease.FirstPort+blockSize, 16384)
	require.LessOrEqual(t, firstBlockPort+blockCount*blockSize, 16384)
}
