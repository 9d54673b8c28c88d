package ledger

import (
	"bytes"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/record"
)

// GetArchiveURLs returns the buckets of the archive. The caller must not change the slice.
func (l *Ledger) GetArchiveURLs() []string { return l.state.GetArchiveURLs() }

// ReadSnapshotArchiveURLs returns the buckets of the ledger whose snapshot is body.
func ReadSnapshotArchiveURLs(config *cluster.Config, body []byte) ([]string, error) {
	snapshot, err := decodeSnapshot(body)
	if err != nil {
		return nil, err
	}
	if settings := snapshot.State.ArchiveSettings; settings != nil {
		return settings.Urls, nil
	}
	return config.Archives, nil
}

// FollowArchiveURLs returns the buckets after records, given the urls before them.
func FollowArchiveURLs(urls []string, records [][]byte) ([]string, error) {
	for _, encoded := range records {
		if !bytes.Contains(encoded, []byte(record.ActionSetArchive)) {
			continue
		}
		entry, err := record.Decode(encoded)
		if err != nil {
			return nil, err
		}
		if admin := entry.Admin; admin != nil && admin.Applied && admin.Command.Action == record.ActionSetArchive {
			urls = admin.Command.Archives
		}
	}
	return urls, nil
}
