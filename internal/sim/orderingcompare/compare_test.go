package orderingcompare

import (
	"crypto/ed25519"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/signing"
)

var shouldCompare = flag.Bool("compare", false, "print the comparison of the two protocols")

const gigabit = 125_000_000

// Each protocol faces the Byzantine replicas that are the anchors of one another's slots.
var candidates = []struct {
	name      string
	newNode   func(*network, int) protocolNode
	byzantine replicaset.Set
}{
	{"certified", newCertifiedNode, 1<<0 | 1<<2 | 1<<4 | 1<<6},
	{"headers", newHeaderNode, 1<<0 | 1<<3 | 1<<6 | 1<<9},
}

// The CPU model charges for signatures, and no adversary here forges one.
func TestMain(m *testing.M) {
	signing.ReplaceScheme(
		func(ed25519.PrivateKey, []byte) []byte { return make([]byte, ed25519.SignatureSize) },
		func(ed25519.PublicKey, []byte, []byte) bool { return true })
	m.Run()
}

func TestBothProtocolsOrderEveryItem(t *testing.T) {
	for _, candidate := range candidates {
		s := scenario{bytesPerSecond: gigabit, itemBytes: 50, byzantine: candidate.byzantine, splitsSupport: true}
		require.Less(t, runScenario(s, candidate.newNode).maxLatency, 2*time.Second, candidate.name)
	}
}

func TestCompareProtocols(t *testing.T) {
	if !*shouldCompare {
		t.Skip("the comparison needs -compare")
	}
	for _, siteDelay := range []time.Duration{0, 40 * time.Millisecond} {
		for _, candidate := range candidates {
			run := func(s scenario) result {
				s.siteDelay, s.bytesPerSecond, s.itemBytes = siteDelay, gigabit, 50
				return runScenario(s, candidate.newNode)
			}
			printResult := func(name string, r result) {
				fmt.Printf("%-5v %-9s %-16s latency %4d / %4d ms, pause %4d ms, %6.1f Mbit/s, %.2f cores\n", siteDelay, candidate.name, name,
					r.medianLatency.Milliseconds(), r.maxLatency.Milliseconds(), r.maxPause.Milliseconds(), r.maxMegabits, r.cores)
			}
			printResult("healthy", run(scenario{}))
			printResult("silent", run(scenario{byzantine: candidate.byzantine, isSilent: true}))
			printResult("equivocation", run(scenario{byzantine: candidate.byzantine, equivocates: true}))
			printResult("split, padded", run(scenario{byzantine: candidate.byzantine, splitsSupport: true, paddingBytes: 190 << 10}))
			var worst result
			for delay := time.Duration(0); delay <= 100*time.Millisecond+5*siteDelay; delay += 10 * time.Millisecond {
				if r := run(scenario{byzantine: candidate.byzantine, splitsSupport: true, leaderDelay: delay}); r.maxLatency > worst.maxLatency {
					worst = r
				}
			}
			printResult("split, worst", worst)

			s := scenario{siteDelay: siteDelay, bytesPerSecond: gigabit / 10, itemBytes: 500}
			for runScenario(s, candidate.newNode).maxLatency < time.Second {
				s.itemBytes += 500
			}
			fmt.Printf("%-5v %-9s capacity at 100 Mbit/s: %d KB/s\n", siteDelay, candidate.name, (s.itemBytes-500)*replicaCount*int(time.Second/itemInterval)/1000)
		}
	}
}
