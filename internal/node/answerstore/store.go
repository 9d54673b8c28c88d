// Package answerstore keeps a node's sealed model answers until their votes are ordered.
//
// Each save writes one file, which is deleted once none of its answers is needed. A file is a
// sequence of entries, each a subject, a little-endian uint32 length and that many bytes.
// The reader of an answer authenticates it, so a file has no checksum.
package answerstore

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/storage"
)

const headerBytes = len(claim.Digest{}) + 4

// Store implements voter.AnswerStore.
type Store struct {
	fileSystem vfs.FS
	directory  string
	// paths holds every file that may exist.
	paths map[string]struct{}

	mutex     sync.Mutex
	locations map[claim.Digest]location
}

type location struct {
	path           string
	offset, length int
}

// Open indexes the answers in directory, which need not exist. Beside an error, it returns a Store with the readable ones.
func Open(fileSystem vfs.FS, directory string) (*Store, error) {
	s := &Store{fileSystem: fileSystem, directory: directory, paths: map[string]struct{}{}, locations: map[claim.Digest]location{}}
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	}
	for _, name := range names {
		err = errors.Join(err, s.indexFile(fileSystem.PathJoin(directory, name)))
	}
	return s, err
}

func (s *Store) indexFile(path string) error {
	s.paths[path] = struct{}{}
	file, err := s.fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	s.indexEntries(path, content)
	return err
}

// indexEntries omits an incomplete last entry, because a crash can interrupt a save.
func (s *Store) indexEntries(path string, content []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for offset := headerBytes; offset <= len(content); {
		length := int(binary.LittleEndian.Uint32(content[offset-4:]))
		if length > len(content)-offset {
			return
		}
		s.locations[claim.Digest(content[offset-headerBytes:])] = location{path, offset, length}
		offset += length + headerBytes
	}
}

// LoadAnswer implements voter.AnswerStore.
func (s *Store) LoadAnswer(subject claim.Digest) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	saved, isSaved := s.locations[subject]
	if !isSaved {
		return nil, nil
	}
	file, err := s.fileSystem.Open(saved.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	sealed := make([]byte, saved.length)
	if _, err := file.ReadAt(sealed, int64(saved.offset)); err != nil {
		return nil, fmt.Errorf("read %s: %w", saved.path, err)
	}
	return sealed, nil
}

// SaveAnswers implements voter.AnswerStore. Calls must not overlap.
func (s *Store) SaveAnswers(added map[claim.Digest][]byte, keptSubjects []claim.Digest) error {
	if err := s.deleteObsoleteFiles(keptSubjects); len(added) == 0 {
		return err
	}
	var content []byte
	for subject, sealed := range added {
		content = append(binary.LittleEndian.AppendUint32(append(content, subject[:]...), uint32(len(sealed))), sealed...)
	}
	path := s.fileSystem.PathJoin(s.directory, rand.Text())
	if err := s.writeFile(path, content); err != nil {
		return err
	}
	s.indexEntries(path, content)
	return nil
}

func (s *Store) writeFile(path string, content []byte) error {
	if len(s.paths) == 0 {
		if err := storage.CreateDirectory(s.fileSystem, s.directory); err != nil {
			return err
		}
	}
	file, err := s.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.paths[path] = struct{}{}
	// Write may modify its argument.
	_, err = file.Write(slices.Clone(content))
	return errors.Join(err, file.Sync(), file.Close(), storage.SyncDirectory(s.fileSystem, s.directory))
}

func (s *Store) deleteObsoleteFiles(keptSubjects []claim.Digest) (err error) {
	obsolete, kept := maps.Clone(s.paths), map[claim.Digest]location{}
	s.mutex.Lock()
	for _, subject := range keptSubjects {
		if saved, isSaved := s.locations[subject]; isSaved {
			kept[subject] = saved
			delete(obsolete, saved.path)
		}
	}
	s.locations = kept
	s.mutex.Unlock()
	for path := range obsolete {
		if removeError := s.fileSystem.Remove(path); removeError == nil || errors.Is(removeError, fs.ErrNotExist) {
			delete(s.paths, path)
		} else {
			err = removeError
		}
	}
	return err
}
