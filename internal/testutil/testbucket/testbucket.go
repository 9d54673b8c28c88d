// Package testbucket gives tests an empty bucket.
package testbucket

import (
	"crypto/rand"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/archive/bucket"
)

// NewURL returns an unused prefix on the server of scripts/with-s3-server.sh if that runs the test, and otherwise a temporary directory.
func NewURL(t testing.TB) string {
	if endpoint := os.Getenv("QUORATE_TEST_S3_ENDPOINT"); endpoint != "" {
		return "s3://quorate-test/" + rand.Text() + "?endpoint=" + endpoint
	}
	return "file://" + t.TempDir()
}

// Open returns the bucket at a new URL.
func Open(t testing.TB) bucket.Bucket {
	opened, err := bucket.Open(NewURL(t))
	require.NoError(t, err)
	return opened
}
