// Package buildinfo identifies the build of the running binary.
package buildinfo

import (
	"cmp"
	"runtime/debug"
	"sync"
)

// ReleaseVersion replaces the module version that Go has recorded. Release builds set it with -ldflags.
var ReleaseVersion string

var readModuleVersion = sync.OnceValue(func() string {
	if info, found := debug.ReadBuildInfo(); found {
		return info.Main.Version
	}
	return ""
})

// GetVersion returns the version of the binary.
func GetVersion() string { return cmp.Or(ReleaseVersion, readModuleVersion(), "(devel)") }
