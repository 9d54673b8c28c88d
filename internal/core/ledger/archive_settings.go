package ledger

import (
	"fmt"
	"slices"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// GetArchiveURLs returns the buckets of the archive. The caller must not change the slice.
func (v *View) GetArchiveURLs() []string { return v.archiveURLs }

// ComputeLogRoot returns the root of the first size records, for a comparison with an archived checkpoint.
func (v *View) ComputeLogRoot(size uint64) ([32]byte, error) { return v.log.ComputePrefixRoot(size) }

func (l *Ledger) getArchiveURLs() []string {
	if settings := l.state.ArchiveSettings; settings != nil {
		return settings.Urls
	}
	return l.config.Archives
}

// setArchiveURLs does not parse urls, because the result of the URL library can change with the Go release.
func (l *Ledger) setArchiveURLs(urls []string) error {
	if len(urls) > cluster.MaxArchiveCount || slices.ContainsFunc(urls, func(url string) bool { return len(url) > cluster.MaxArchiveURLBytes }) {
		return fmt.Errorf("archives must hold at most %d URLs of at most %d bytes", cluster.MaxArchiveCount, cluster.MaxArchiveURLBytes)
	}
	l.state.ArchiveSettings = &wire.ArchiveSettings{Urls: urls}
	return nil
}
