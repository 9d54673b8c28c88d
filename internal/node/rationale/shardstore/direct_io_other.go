//go:build !linux

package shardstore

import "github.com/cockroachdb/pebble/v2/vfs"

func enableDirectIO(vfs.File) {}
