package admin

import (
	"context"
	"fmt"

	"github.com/lorvane/quorate/record"
)

// findArchiveSequence returns the next sequence number of the committee of checked, or an error if a set_archive record follows checked.
// Equal lists prove nothing: a bucket that has left the list and returned lacks the claims that were evicted meanwhile.
// Other commands pass, because the read-back of a bucket can take days.
func (s *Session) findArchiveSequence(ctx context.Context, checked record.Status) (uint64, error) {
	for {
		current, err := s.client.GetAdminStatus(ctx, checked.Committee)
		if err != nil || current.AdminSequence == checked.AdminSequence {
			return checked.AdminSequence + 1, err
		}
		for index := checked.LogSize; index < current.LogSize; {
			events, err := s.client.ReadLog(ctx, checked.Committee, index, int(current.LogSize-index))
			if err != nil {
				return 0, err
			}
			for _, event := range events {
				if isArchiveChange(event.Record) {
					return 0, fmt.Errorf("record %d has changed the buckets during the checks of this command, and they are now %q; repeat it if it is still needed",
						event.Certificate.Index, current.Archives)
				}
			}
			index += uint64(len(events))
		}
		checked = current
	}
}

func isArchiveChange(entry record.Entry) bool {
	return entry.Admin != nil && entry.Admin.Applied && entry.Admin.Command.Action == record.ActionSetArchive
}
