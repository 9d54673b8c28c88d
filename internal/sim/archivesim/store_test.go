package archivesim

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/lorvane/quorate/internal/archive/bucket"
)

var errInjected = errors.New("injected bucket failure")

// failureRates holds the probability of each failure of a request.
type failureRates struct {
	read float64
	// refusedWrite fails before the write, and unconfirmedWrite after it.
	refusedWrite, unconfirmedWrite float64
}

var outageRates = failureRates{read: 1, refusedWrite: 1}

// objectMap maps keys to contents, which are immutable.
type objectMap map[string][]byte

func (m objectMap) listKeys(substring string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m)), func(key string) bool { return !strings.Contains(key, substring) })
}

// memoryStore is a bucket without versioning.
type memoryStore struct {
	mutex   sync.Mutex
	objects objectMap
	rates   failureRates
	random  *rand.Rand
}

func newMemoryStore(objects objectMap, seed uint64) *memoryStore {
	return &memoryStore{objects: objects, random: rand.New(rand.NewPCG(seed, 0))}
}

func (s *memoryStore) copyObjects() objectMap {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.objects)
}

func (s *memoryStore) editObjects(edit func(objectMap)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	edit(s.objects)
}

func (s *memoryStore) getRates() failureRates {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.rates
}

func (s *memoryStore) setRates(rates failureRates) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.rates = rates
}

func (s *memoryStore) runRead(ctx context.Context, read func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	if s.random.Float64() < s.rates.read {
		return errInjected
	}
	return read()
}

func (s *memoryStore) runWrite(ctx context.Context, write func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	if s.random.Float64() < s.rates.refusedWrite {
		return errInjected
	}
	if err := write(); err != nil || s.random.Float64() >= s.rates.unconfirmedWrite {
		return err
	}
	return errInjected
}

func (s *memoryStore) computeVersion(key string) bucket.Version {
	if content, exists := s.objects[key]; exists {
		return bucket.Version(fmt.Sprintf("%x", sha256.Sum256(content)))
	}
	return bucket.Absent
}

func (s *memoryStore) Get(ctx context.Context, key string, maxBytes int64) (content []byte, version bucket.Version, err error) {
	err = s.runRead(ctx, func() error {
		stored, exists := s.objects[key]
		if !exists {
			return fmt.Errorf("%s: %w", key, bucket.ErrNotFound)
		} else if int64(len(stored)) > maxBytes {
			return fmt.Errorf("%s has %d bytes, and maxBytes is %d", key, len(stored), maxBytes)
		}
		content, version = bytes.Clone(stored), s.computeVersion(key)
		return nil
	})
	return content, version, err
}

func (s *memoryStore) GetRange(ctx context.Context, key string, offset int64, content []byte) error {
	return s.runRead(ctx, func() error {
		stored, exists := s.objects[key]
		if !exists {
			return fmt.Errorf("%s: %w", key, bucket.ErrNotFound)
		} else if offset+int64(len(content)) > int64(len(stored)) {
			return fmt.Errorf("%s: %w", key, io.ErrUnexpectedEOF)
		}
		copy(content, stored[offset:])
		return nil
	})
}

func (s *memoryStore) IsVersioned(ctx context.Context) (bool, error) {
	return false, s.runRead(ctx, func() error { return nil })
}

func (s *memoryStore) HasObject(ctx context.Context, key string) (exists bool, err error) {
	err = s.runRead(ctx, func() error {
		_, exists = s.objects[key]
		return nil
	})
	return exists, err
}

func (s *memoryStore) List(ctx context.Context, directory, startAfter string, maxCount int) (names []string, err error) {
	err = s.runRead(ctx, func() error {
		for _, key := range s.objects.listKeys(directory) {
			if name, isInside := strings.CutPrefix(key, directory+"/"); isInside && name > startAfter && len(names) < maxCount {
				names = append(names, name)
			}
		}
		return nil
	})
	return names, err
}

func (s *memoryStore) Put(ctx context.Context, key string, content []byte, expected bucket.Version) error {
	return s.runWrite(ctx, func() error {
		if s.computeVersion(key) != expected {
			return fmt.Errorf("%s: %w", key, bucket.ErrConflict)
		}
		s.objects[key] = bytes.Clone(content)
		return nil
	})
}

func (s *memoryStore) Delete(ctx context.Context, key string) error {
	return s.runWrite(ctx, func() error {
		delete(s.objects, key)
		return nil
	})
}

func (*memoryStore) CreateRoot(context.Context) error { return nil }

func (s *memoryStore) DeleteAllVersions(ctx context.Context, key string) error {
	return s.Delete(ctx, key)
}

func (*memoryStore) VisitEarlierVersions(context.Context, string, int64, func(string, []byte)) error {
	return nil
}

func (s *memoryStore) DeleteEarlierVersions(ctx context.Context, _ string, _ int64, _ func(string, []byte) bool) error {
	return s.runWrite(ctx, func() error { return nil })
}

// crashingBucket is the connection of an archiver, which crashes once it has used up remainingWriteCount.
type crashingBucket struct {
	bucket.Bucket
	remainingWriteCount *atomic.Int64
}

func (b crashingBucket) Put(ctx context.Context, key string, content []byte, expected bucket.Version) error {
	if b.remainingWriteCount.Add(-1) < 0 {
		return errInjected
	}
	return b.Bucket.Put(ctx, key, content, expected)
}

func (b crashingBucket) Delete(ctx context.Context, key string) error {
	if b.remainingWriteCount.Add(-1) < 0 {
		return errInjected
	}
	return b.Bucket.Delete(ctx, key)
}

func (b crashingBucket) DeleteAllVersions(ctx context.Context, key string) error {
	return b.Delete(ctx, key)
}
