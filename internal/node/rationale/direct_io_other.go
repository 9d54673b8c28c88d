//go:build !linux

package rationale

import "github.com/cockroachdb/pebble/v2/vfs"

func enableDirectIO(vfs.File) {}
