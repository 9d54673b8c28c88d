package python_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/localcluster/portlease"
)

// nobodyID replaces root, as whom PostgreSQL refuses to run.
const nobodyID = 65534

// postgres is a server that lives as long as the test.
type postgres struct {
	t                          *testing.T
	binaryDirectory, directory string
	port                       int
}

func startPostgres(t *testing.T) *postgres {
	output, err := exec.Command("pg_config", "--bindir").Output()
	if err != nil {
		t.Skip("PostgreSQL is not installed")
	}
	lease, err := portlease.Acquire(1)
	require.NoError(t, err)
	t.Cleanup(lease.Release)
	// Another user cannot enter the parent of t.TempDir.
	directory, err := os.MkdirTemp("", "payer-postgres")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	if os.Geteuid() == 0 {
		require.NoError(t, os.Chown(directory, nobodyID, nobodyID))
	}
	p := &postgres{t: t, binaryDirectory: strings.TrimSpace(string(output)), directory: directory, port: lease.FirstPort}
	p.runProgram("initdb", "--username", "payer", "--auth", "trust", "--no-sync", "--encoding", "UTF8", "--locale", "C")
	p.controlServer("start")
	t.Cleanup(func() { p.controlServer("stop") })
	return p
}

// controlServer stops the server without a checkpoint, so a restart recovers from the write-ahead log.
func (p *postgres) controlServer(action string) {
	p.runProgram("pg_ctl", action, "--mode", "immediate", "--log", filepath.Join(p.directory, "server.log"), "--options", fmt.Sprintf("-h 127.0.0.1 -p %d -k ''", p.port))
}

func (p *postgres) runProgram(name string, arguments ...string) string {
	p.t.Helper()
	command := exec.Command(filepath.Join(p.binaryDirectory, name), arguments...)
	command.Dir, command.Env = p.directory, append(os.Environ(), "PGDATA="+filepath.Join(p.directory, "data"))
	if os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobodyID, Gid: nobodyID}}
	}
	output, err := command.CombinedOutput()
	require.NoError(p.t, err, "%s", output)
	return string(output)
}

func (p *postgres) getURL() string {
	return fmt.Sprintf("postgresql://payer@127.0.0.1:%d/postgres", p.port)
}

// queryRows returns each row with its columns separated by "|".
func (p *postgres) queryRows(query string) []string {
	p.t.Helper()
	return strings.Fields(p.runProgram("psql", "--no-psqlrc", "--no-align", "--tuples-only", "--quiet", "--command", query, p.getURL()))
}
