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
	e.state.ArchiveSettings = &wire.ArchiveSettings{Urls: urls, Dropped: e.listDroppedArchives(urls)}
	return nil
}

// listDroppedArchives returns the dropped buckets after the running command, whose record is the next, has named urls.
func (e *Executor) listDroppedArchives(urls []string) []*wire.DroppedArchive {
	dropped := slices.Clone(e.state.ArchiveSettings.GetDropped())
	for _, url := range e.state.GetArchiveURLs() {
		dropped = append(dropped, &wire.DroppedArchive{Url: url, RecordCount: e.log.GetSize() + 1})
	}
	dropped = slices.DeleteFunc(dropped, func(archive *wire.DroppedArchive) bool { return slices.Contains(urls, archive.Url) })
	return dropped[max(0, len(dropped)-e.state.GetRules().Ledger.MaxDroppedArchives):]
}
