package ledger

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The code that judges answers must not be able to see how they were produced.
func TestCheckerLedgerAndVerifierImportNoModelOrSimulator(t *testing.T) {
	const module = "github.com/lorvane/quorate/"
	output, err := exec.Command("go", "list", "-deps", module+"checker", module+"internal/core/ledger", module+"verify").Output()
	require.NoError(t, err)
	packages := strings.Fields(string(output))
	require.Contains(t, packages, module+"claim")
	for _, path := range packages {
		require.NotRegexp(t, "^"+module+"internal/(node|sim)(/|$)", path)
	}
}
