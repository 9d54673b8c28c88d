package rationale

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/sim/faultfs"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
)

func TestNewRepliesDoNotDependOnALostDictionary(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		holders      []int
		deletesFiles bool
	}{{holders: []int{1}}, {holders: []int{1, 2, 3}}, {holders: []int{1, 2, 3}, deletesFiles: true}} {
		synctest.Test(t, func(t *testing.T) {
			committee := newTestCommittee(t, 4)
			author := committee.replicas[0]
			author.settings.sampleBytes = 2 << 20
			committee.startReplicas(0, 1, 2, 3)
			disperseProse := func() []savedText {
				committee.textCount++
				text := rationaletest.GenerateProse(committee.textCount, 20_000)
				locator, err := author.Disperse(committee.newContext(), text)
				require.NoError(t, err)
				return []savedText{{0, locator, text}}
			}
			for author.disperser.GetDictionary() == nil {
				disperseProse()
			}
			committee.waitForShards(disperseProse(), 0, 1, 2, 3)
			if test.deletesFiles {
				for _, holder := range test.holders {
					disk := committee.replicas[holder].disk
					for _, path := range faultfs.ListFiles(t, disk, testDirectory, shardstore.FileSuffix) {
						require.NoError(t, disk.Remove(path))
					}
				}
			} else {
				committee.wipeReplicas(test.holders...)
			}
			committee.requireRetrievable(1, disperseProse())
			require.Equal(t, len(test.holders) == 1, author.disperser.GetDictionary() != nil, "only more than f holders end the use of the dictionary")
		})
	}
}
