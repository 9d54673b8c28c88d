// Package bucket stores objects in an S3-compatible bucket or in a directory. Every read has a size limit,
// every write is conditional, and every request has a timeout.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/lorvane/quorate/cluster"
)

var (
	// ErrNotFound means that no object has the key.
	ErrNotFound = errors.New("the object is missing")
	// ErrUnavailable means that the directory of a file:// bucket does not exist. It may be unmounted, so it
	// says nothing about any object. Only CreateRoot creates that directory.
	ErrUnavailable = errors.New("the bucket's directory does not exist")
	// ErrConflict means that the object does not have the version that Put expects.
	ErrConflict = errors.New("another writer has changed the object")
)

// Version identifies one content of an object.
type Version string

// Absent is the version of an object that does not exist.
const Absent Version = ""

// Reader is the read-only part of a bucket. It is safe for concurrent use. Keys are paths with slashes.
type Reader interface {
	// Get returns the object, or an error if it exceeds maxBytes.
	Get(ctx context.Context, key string, maxBytes int64) ([]byte, Version, error)
	// GetRange fills content, which must not be empty, with the bytes from offset. After a failure, an abandoned call may still write to it.
	GetRange(ctx context.Context, key string, offset int64, content []byte) error
	// IsVersioned reports whether the bucket keeps the earlier versions of overwritten and deleted objects.
	IsVersioned(ctx context.Context) (bool, error)
	// VisitEarlierVersions passes each version of the object that is not current to visit, the newest first. It fails on one that exceeds maxBytes.
	VisitEarlierVersions(ctx context.Context, key string, maxBytes int64, visit func(versionID string, content []byte)) error
	// HasObject reports whether the object exists.
	HasObject(ctx context.Context, key string) (bool, error)
	// List returns, in ascending order, the first maxCount names after startAfter in a directory without subdirectories.
	List(ctx context.Context, directory, startAfter string, maxCount int) ([]string, error)
}

// Bucket adds atomic and durable writes to Reader.
type Bucket interface {
	Reader
	// CreateRoot creates the directory of a file:// bucket if it is absent. It does nothing for another kind.
	CreateRoot(ctx context.Context) error
	// Put writes the object if its version is expected, and otherwise returns ErrConflict.
	Put(ctx context.Context, key string, content []byte, expected Version) error
	// Delete removes the object if it exists.
	Delete(ctx context.Context, key string) error
	// DeleteAllVersions is Delete that also removes the earlier versions. After a failure, the object exists or no version does.
	DeleteAllVersions(ctx context.Context, key string) error
	// DeleteEarlierVersions removes the versions of the object that are not current, unless isNeeded accepts their content of up
	// to maxBytes. Both methods leave the earlier versions to a lifecycle rule if the bucket's policy forbids their removal.
	DeleteEarlierVersions(ctx context.Context, key string, maxBytes int64, isNeeded func(versionID string, content []byte) bool) error
}

// Opener is the type of Open.
type Opener = func(rawURL string) (Bucket, error)

// Open returns the bucket at file:///DIRECTORY or s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME&profile=NAME]. It sends no request.
func Open(rawURL string) (Bucket, error) { return openBucket(rawURL) }

var openBucket = openLocation

// ReplaceOpener gives the whole process simulated buckets. Only a test may call it, while nothing opens a bucket.
func ReplaceOpener(open Opener) { openBucket = open }

func openLocation(rawURL string) (Bucket, error) {
	location, err := cluster.ParseArchiveURL(rawURL)
	if err != nil {
		return nil, err
	}
	if location.Directory != "" {
		return timedDirectory{directoryBucket{location.Directory}}, nil
	}
	return openS3(location)
}

// readContent reads an object whose declared length is size.
func readContent(source io.Reader, size, maxBytes int64) ([]byte, error) {
	if size < 0 || size > maxBytes {
		return nil, fmt.Errorf("the object has %d bytes, and the limit is %d", size, maxBytes)
	}
	content := make([]byte, size)
	if err := fillContent(source, content); err != nil {
		return nil, err
	}
	return content, nil
}

func fillContent(source io.Reader, content []byte) error {
	if readCount, err := io.ReadFull(source, content); err != nil {
		return fmt.Errorf("read %d of %d bytes: %w", readCount, len(content), err)
	}
	return nil
}

// annotateError adds key to *err, unless that is nil.
func annotateError(key string, err *error) {
	if *err != nil {
		*err = fmt.Errorf("%s: %w", key, *err)
	}
}
