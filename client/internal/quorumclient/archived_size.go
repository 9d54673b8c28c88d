package quorumclient

import (
	"math"
	"slices"
)

// archiveReport is what a node has said about the archive.
type archiveReport struct {
	hasArchive bool
	size       uint64
}

// GetArchivedSize returns the number of records that f+1 nodes have found in a bucket, or math.MaxUint64 if the
// cluster has no archive. f nodes can therefore neither raise nor lower it.
func (c *Committee) GetArchivedSize() uint64 {
	var (
		voters      = c.GetVoters()
		sizes       []uint64
		absentCount int
	)
	for _, n := range voters.Nodes {
		switch report := n.archiveReport.Load(); {
		case report == nil:
		case report.hasArchive:
			sizes = append(sizes, report.size)
		default:
			absentCount++
		}
	}
	slices.Sort(sizes)
	switch weakQuorumSize := voters.WeakQuorumSize; {
	case len(sizes) >= weakQuorumSize:
		return sizes[len(sizes)-weakQuorumSize]
	case absentCount >= weakQuorumSize:
		return math.MaxUint64
	}
	return 0
}
