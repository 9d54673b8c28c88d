package spool

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func generateContent(random *rand.Rand) []byte {
	content := make([]byte, []int{0, 1, blockBytes, 2 * blockBytes, random.IntN(5 * blockBytes)}[random.IntN(5)])
	for index := range content {
		content[index] = byte(random.Uint32())
	}
	return content
}

func TestBuffersKeepTheirContentWithinTheLimit(t *testing.T) {
	const limitBytes = 10 * blockBytes
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	pool, contents := NewPool(filepath.Join(directory, "spool"), limitBytes), map[int][]byte{}
	buffers := map[int]*Buffer{}
	for range 1000 {
		index := random.IntN(40)
		if buffer := buffers[index]; buffer != nil {
			var (
				loaded []byte
				err    error
			)
			require.Len(t, contents[index], buffer.GetSize())
			if index%3 == 0 && random.IntN(2) == 0 {
				loaded, err = io.ReadAll(iotest.HalfReader(buffer))
			} else {
				loaded, err = buffer.Load(nil)
			}
			require.NoError(t, err)
			require.True(t, bytes.Equal(contents[index], loaded))
			require.NoError(t, buffer.Close())
		}
		buffer, content := pool.NewBuffer(), generateContent(random)
		switch buffers[index], contents[index] = buffer, content; index % 3 {
		case 0:
			buffer.Store(content)
		case 1:
			buffer.Append(content[:len(content)/3])
			buffer.Append(content[len(content)/3:])
		default:
			_, err := buffer.ReadFrom(iotest.HalfReader(bytes.NewReader(content)))
			require.NoError(t, err)
		}
		require.LessOrEqual(t, pool.GetMemoryBytes(), limitBytes)
		require.LessOrEqual(t, pool.blockCount, 40*5, "freed blocks are used again")
	}
	require.NotNil(t, pool.file)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
	for _, buffer := range buffers {
		require.NoError(t, buffer.Close())
	}
	require.Zero(t, pool.GetMemoryBytes())
	require.Nil(t, pool.file)
}

func TestContentStaysInMemoryIfTheFileCannotBeWritten(t *testing.T) {
	pool, content := NewPool(filepath.Join(t.TempDir(), "absent", "spool"), 0), bytes.Repeat([]byte("deny"), blockBytes)
	buffer := pool.NewBuffer()
	buffer.Store(content)
	loaded, err := buffer.Load([]byte("prefix"))
	require.NoError(t, err)
	require.Equal(t, "prefix"+string(content), string(loaded))
	require.Zero(t, pool.GetMemoryBytes())
}

func TestFileHasNoTextAndItsDamageIsAnError(t *testing.T) {
	pool := NewPool(filepath.Join(t.TempDir(), "spool"), 0)
	buffer := pool.NewBuffer()
	defer buffer.Close()
	buffer.Store([]byte("The claimant admits the fraud."))
	stored, err := io.ReadAll(pool.file)
	require.NoError(t, err)
	require.NotContains(t, string(stored), "claimant")
	_, err = pool.file.WriteAt([]byte{^stored[0]}, 0)
	require.NoError(t, err)
	_, err = buffer.Load(nil)
	require.ErrorContains(t, err, "read block 0")
	_, err = pool.file.WriteAt(stored, 0)
	require.NoError(t, err)
	loaded, err := buffer.Load(nil)
	require.NoError(t, err)
	require.Equal(t, "The claimant admits the fraud.", string(loaded))
}

func TestLoadWaitsUntilEarlierContentIsStoredAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool("", 1<<20)
		first, second, isLoaded := pool.NewBuffer(), pool.NewBuffer(), make(chan struct{})
		first.Reserve(2 * maxReservedBytes)
		second.Store([]byte("deny"))
		go func() {
			_, _ = second.Load(nil)
			close(isLoaded)
		}()
		synctest.Wait()
		select {
		case <-isLoaded:
			t.Fatal("Load has exceeded maxReservedBytes")
		default:
		}
		first.Store(nil)
		<-isLoaded
	})
}
