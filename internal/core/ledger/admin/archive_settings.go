package admin

import (
	"fmt"
	"slices"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// setArchiveURLs does not parse urls, because the result of the URL library can change with the Go release.
func (e *Executor) setArchiveURLs(urls []string) error {
	if len(urls) > cluster.MaxArchiveCount || slices.ContainsFunc(urls, func(url string) bool { return len(url) > cluster.MaxArchiveURLBytes }) {
		return fmt.Errorf("archives must hold at most %d URLs of at most %d bytes", cluster.MaxArchiveCount, cluster.MaxArchiveURLBytes)
	}
	e.state.ArchiveSettings = &wire.ArchiveSettings{Urls: urls}
	return nil
}
