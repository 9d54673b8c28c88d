// Package rationaletest holds the fixtures that the tests of several rationale packages share.
package rationaletest

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/sim/faultfs"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

// ListRange returns the integers from first up to, but excluding, end.
func ListRange(first, end int) (indexes []int) {
	for index := first; index < end; index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

// GenerateText returns byteCount random letters, which form no words.
func GenerateText(seed, byteCount int) []byte {
	random, text := rand.NewPCG(uint64(seed), 1), make([]byte, 0, byteCount+8)
	for len(text) < byteCount {
		// Each byte is one of the letters a to p.
		text = binary.LittleEndian.AppendUint64(text, random.Uint64()&0x0f0f0f0f0f0f0f0f+0x6161616161616161)
	}
	return text[:byteCount:byteCount]
}

// GenerateProse returns a simulated narrative of byteCount bytes.
func GenerateProse(seed, byteCount int) []byte {
	return []byte(simmodel.GenerateClaim(1, uint64(seed), byteCount).Narrative)
}

// GenerateReplies returns distinct 20 KB replies of the simulated model.
func GenerateReplies(count int) [][]byte {
	sampler := simmodel.NewSampler(scenario.GetDefault())
	replies := make([][]byte, count)
	for index := range replies {
		facts := simmodel.GenerateClaim(1, uint64(index), 1000).GetFacts()
		replies[index] = sampler.RenderReply(&facts, sampler.DrawAnswer(&facts, 0, 0), uint64(index))
	}
	return replies
}

// FileDamages make every record of a file unreachable by its path, while an open descriptor stays writable.
var FileDamages = map[string]func(t *testing.T, disk vfs.FS, path string){
	"removed": func(t *testing.T, disk vfs.FS, path string) { require.NoError(t, disk.Remove(path)) },
	"replaced by its header": func(t *testing.T, disk vfs.FS, path string) {
		const fileHeaderBytes = 24
		faultfs.EditFile(t, disk, path, func(content []byte) []byte { return content[:fileHeaderBytes] })
	},
	"header overwritten": func(t *testing.T, disk vfs.FS, path string) {
		file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{0}, 0)
		require.NoError(t, errors.Join(err, file.Close()))
	},
}
