// Package spool bounds the memory of the requests and replies of model calls. A node cannot know the size of a reply before
// the call, and to drop or delay one would select among the model's samples. What exceeds the bound therefore waits on disk.
package spool

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

const (
	blockBytes = 8 << 10
	// A block of the file also holds the tag of its encryption.
	fileBlockBytes = blockBytes + 16
	// maxReservedBytes bounds the content that is being encoded or decoded, which takes a few times its size.
	maxReservedBytes = 16 << 20
)

var blocks = sync.Pool{New: func() any { return new([fileBlockBytes]byte) }}

// Pool holds the content of its Buffers in memory up to a limit, and the rest in an unlinked file. That is encrypted
// with a key of the process, so that the disk keeps no text of an erased claim, and damage is an error.
type Pool struct {
	path        string
	limitBytes  int64
	memoryBytes atomic.Int64
	reserved    *semaphore.Weighted
	cipher      cipher.AEAD

	// mutex also keeps a slow disk from occupying a thread for each call.
	mutex sync.Mutex
	// file is nil while it would have no block in use.
	file        *os.File
	blockCount  int
	freeIndexes []int
	lastNonce   uint64
}

// NewPool returns a Pool that creates its file at path. If it cannot write there, it exceeds limitBytes and loses nothing.
func NewPool(path string, limitBytes int) *Pool {
	key := make([]byte, 32)
	_, _ = rand.Read(key)          // It never fails.
	block, _ := aes.NewCipher(key) // The size is valid.
	pool := newMemoryPool(limitBytes)
	pool.path = path
	pool.cipher, _ = cipher.NewGCM(block) // AES has the required block size.
	return pool
}

func newMemoryPool(limitBytes int) *Pool {
	return &Pool{limitBytes: int64(limitBytes), reserved: semaphore.NewWeighted(maxReservedBytes)}
}

// GetMemoryBytes returns the memory that counts toward the limit. Each Buffer that is being written has one further block.
func (p *Pool) GetMemoryBytes() int { return int(p.memoryBytes.Load()) }

func (p *Pool) tryCharge(byteCount int) bool {
	if p.memoryBytes.Add(int64(byteCount)) <= p.limitBytes {
		return true
	}
	p.memoryBytes.Add(-int64(byteCount))
	return false
}

// fileBlock locates byteCount bytes of content. Its zero value is none.
type fileBlock struct {
	index, byteCount int
	nonce            uint64
}

func (b fileBlock) getOffset() int64 { return int64(b.index) * fileBlockBytes }

func (b fileBlock) encodeNonce() []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 4, 12), b.nonce)
}

// writeBlock takes at most blockBytes.
func (p *Pool) writeBlock(data []byte) (written fileBlock, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.file == nil {
		if p.file, err = os.OpenFile(p.path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600); err != nil {
			return fileBlock{}, err
		}
		_ = os.Remove(p.path) // A file that remains is unreadable, and the next one replaces it.
	}
	p.lastNonce++
	written = fileBlock{index: p.blockCount, byteCount: len(data), nonce: p.lastNonce}
	if last := len(p.freeIndexes) - 1; last >= 0 {
		written.index, p.freeIndexes = p.freeIndexes[last], p.freeIndexes[:last]
	} else {
		p.blockCount++
	}
	sealed := blocks.Get().(*[fileBlockBytes]byte)
	defer blocks.Put(sealed)
	if _, err = p.file.WriteAt(p.cipher.Seal(sealed[:0], written.encodeNonce(), data, nil), written.getOffset()); err != nil {
		p.freeBlockLocked(written)
		return fileBlock{}, err
	}
	return written, nil
}

func (p *Pool) appendBlock(destination []byte, source fileBlock) (_ []byte, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	block := blocks.Get().(*[fileBlockBytes]byte)
	defer blocks.Put(block)
	sealed := block[:source.byteCount+p.cipher.Overhead()]
	if _, err = p.file.ReadAt(sealed, source.getOffset()); err == nil {
		destination, err = p.cipher.Open(destination, source.encodeNonce(), sealed, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("read block %d of %s: %w", source.index, p.path, err)
	}
	return destination, nil
}

func (p *Pool) freeBlock(freed fileBlock) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.freeBlockLocked(freed)
}

func (p *Pool) freeBlockLocked(freed fileBlock) {
	if p.freeIndexes = append(p.freeIndexes, freed.index); len(p.freeIndexes) == p.blockCount {
		_ = p.file.Close() // It has no content.
		p.file, p.blockCount, p.freeIndexes = nil, 0, nil
	}
}
