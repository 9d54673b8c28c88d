package supervisor

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnexpectedExitIsReportedWithItsCause(t *testing.T) {
	exits := make(chan error, 1)
	command := exec.Command("sh", "-c", "echo started; echo 'quorate: the disk is full' >&2; exit 3")
	_, err := startProcess("node-1", filepath.Join(t.TempDir(), "log"), command, func(err error) { exits <- err })
	require.NoError(t, err)
	require.EqualError(t, <-exits, "node-1 exited (exit status 3): quorate: the disk is full")
}

func TestPausedProcessMakesNoProgressAndCanBeStopped(t *testing.T) {
	logPath := filepath.Join(t.TempDir(), "log")
	child, err := startProcess("writer", logPath, exec.Command("sh", "-c", "while :; do echo; done"), func(err error) { t.Error(err) })
	require.NoError(t, err)
	defer child.killChild()
	getLogSize := func() int64 {
		info, err := os.Stat(logPath)
		require.NoError(t, err)
		return info.Size()
	}

	require.NoError(t, child.pauseChild())
	pausedSize := getLogSize()
	time.Sleep(100 * time.Millisecond)
	require.Equal(t, pausedSize, getLogSize())
	require.NoError(t, child.resumeChild())
	require.Eventually(t, func() bool { return getLogSize() > pausedSize }, time.Minute, time.Millisecond)

	require.NoError(t, child.pauseChild())
	child.stopChild()
	require.Equal(t, "signal: terminated", child.command.ProcessState.String())
}
