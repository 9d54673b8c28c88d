package node

import (
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHugePageAdviceOutlivesItsChunks(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	// The advice would change the memory use of the other tests, so a child process gets it.
	const childVariable = "QUORATE_TEST_HUGE_PAGES"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(child.Environ(), childVariable+"=1")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	requestHugePages()
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	var advisedBytes, residentBytes int
	for _, fields := range regexp.MustCompile(`(?s)\nSize: +(\d+).*?\nRss: +(\d+).*?\nVmFlags:([^\n]*)`).FindAllStringSubmatch(string(mappings), -1) {
		if strings.Contains(fields[3], " hg") {
			sizeKiB, _ := strconv.Atoi(fields[1])
			residentKiB, _ := strconv.Atoi(fields[2])
			advisedBytes, residentBytes = advisedBytes+sizeKiB<<10, residentBytes+residentKiB<<10
		}
	}
	require.GreaterOrEqual(t, advisedBytes, hugePageHeapBytes)
	require.Less(t, residentBytes, hugePageChunkBytes)
}
