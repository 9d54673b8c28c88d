package query

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryVersionOfALayeredMapStaysUnchanged(t *testing.T) {
	const keyCount = 300
	random := rand.New(rand.NewPCG(1, 1))
	versions, expected := []layeredMap[int, int]{nil}, []map[int]int{{}}
	for version := 1; version < 200; version++ {
		changes, model := map[int]int{}, maps.Clone(expected[version-1])
		for range random.IntN(8) {
			changes[random.IntN(keyCount)] = version
		}
		maps.Copy(model, changes)
		versions, expected = append(versions, versions[version-1].addLayer(changes)), append(expected, model)
	}
	for version, layered := range versions {
		require.LessOrEqual(t, len(layered), 9)
		for key := range keyCount {
			require.Equal(t, expected[version][key], layered.getValue(key))
		}
	}
}
