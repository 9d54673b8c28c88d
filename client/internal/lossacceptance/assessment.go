package lossacceptance

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// contradictingSize is the size of a bucket whose records differ from the nodes'.
const contradictingSize = math.MaxUint64

// bucketReports holds what the nodes say about one bucket, by replica.
type bucketReports map[int]*wire.BucketState

// Assessment holds what the halted nodes know about the records beyond a log that a loss acceptance would keep.
type Assessment struct {
	keptSize       uint64
	weakQuorumSize int
	// buckets is keyed by URL.
	buckets map[string]bucketReports
	// shownSize and certifiedSize are reached by the reports of more than f nodes, and so of an honest one.
	shownSize, certifiedSize uint64
}

// NewAssessment assesses a log of keptSize records. states is indexed by replica, and may hold nil.
func NewAssessment(states []*wire.HistoryState, weakQuorumSize int, keptSize uint64) *Assessment {
	a := &Assessment{keptSize: keptSize, weakQuorumSize: weakQuorumSize, buckets: map[string]bucketReports{}}
	shownSizes, certifiedSizes := make([]uint64, weakQuorumSize), make([]uint64, weakQuorumSize)
	for replica, state := range states {
		shownSizes, certifiedSizes = append(shownSizes, state.GetShownLogSize()), append(certifiedSizes, state.GetCertifiedLogSize())
		buckets := state.GetBuckets()
		if len(buckets) == 0 && (state.GetArchivedLogSize() > 0 || state.GetHasUnreadBucket()) {
			// A node of an earlier release names no bucket.
			buckets = []*wire.BucketState{{LogSize: state.ArchivedLogSize, ListedLogSize: keptSize}}
			if state.HasUnreadBucket {
				buckets[0].Error = "the node's log names the cause"
			}
		}
		for _, reported := range buckets {
			// A node with a shorter log can name a bucket that the kept log has dropped.
			if reported.ListedLogSize < keptSize {
				continue
			} else if a.buckets[reported.Url] == nil {
				a.buckets[reported.Url] = bucketReports{}
			}
			a.buckets[reported.Url][replica] = reported
		}
	}
	slices.Sort(shownSizes)
	slices.Sort(certifiedSizes)
	a.shownSize, a.certifiedSize = shownSizes[len(shownSizes)-weakQuorumSize], certifiedSizes[len(certifiedSizes)-weakQuorumSize]
	return a
}

// AssessDraft returns the assessment of draft by a quorum that has halted at its log. It waits for slow buckets,
// and fails if the halt ends.
func AssessDraft(ctx context.Context, c *quorumclient.Committee, draft *checkpoint.LossAcceptance) (*Assessment, error) {
	for voters := c.GetVoters(); c.GetGeneration() < draft.Generation; {
		report := c.BuildTrustedReport()
		report.IsDrafting = true
		states, _ := CollectStates(ctx, c, report)
		holders := slices.DeleteFunc(slices.Clone(states), func(state *wire.HistoryState) bool {
			return !bytes.Equal(state.GetLogRoot(), draft.Root[:]) || len(state.StateDigest) == 0
		})
		if assessment := NewAssessment(states, voters.WeakQuorumSize, draft.Size); len(holders) >= voters.Quorum && !assessment.isPending() {
			return assessment, nil
		}
		if hasHaltEnded(c, draft, states) {
			return nil, errHaltEnded
		}
		if err := c.Runtime.SleepUnlessClosed(ctx, quorumclient.HedgeDelay); err != nil {
			return nil, fmt.Errorf("a quorum of halted nodes has not yet read the buckets; repeat the command with a longer --timeout: %w", err)
		}
	}
	// The generation has started, so the draft voids nothing more.
	return &Assessment{}, nil
}

// findSize returns a size that the bucket does not exceed according to more than f readers, and so an honest one. It is
// at least the size that more than f readers have seen, because the others may read an outdated mount. A bucket
// that fewer nodes name, as when only their witness.json has survived, needs all of them.
func (a *Assessment) findSize(reports bucketReports) (size uint64, isRead bool) {
	var sizes []uint64
	for _, report := range reports {
		if report.IsContradicting {
			sizes = append(sizes, contradictingSize)
		} else if report.Error == "" && !report.IsPending {
			sizes = append(sizes, report.LogSize)
		}
	}
	requiredCount := min(a.weakQuorumSize, len(reports))
	if len(sizes) < requiredCount {
		return 0, false
	}
	slices.Sort(sizes)
	return max(sizes[requiredCount-1], sizes[len(sizes)-requiredCount]), true
}

// findReadError returns the error of the first replica that has one.
func (reports bucketReports) findReadError() string {
	for _, replica := range slices.Sorted(maps.Keys(reports)) {
		if text := reports[replica].Error; text != "" {
			return text
		}
	}
	return ""
}

// isPending ignores a bucket that at most f nodes name, because a faulty one could keep it pending. CheckArchive reports it as unread.
func (a *Assessment) isPending() bool {
	for _, reports := range a.buckets {
		if _, isRead := a.findSize(reports); !isRead && reports.findReadError() == "" && len(reports) >= a.weakQuorumSize {
			return true
		}
	}
	return false
}

// CountVoidedRecords returns the number of certified records beyond the kept log that the nodes know of.
func (a *Assessment) CountVoidedRecords() uint64 {
	return a.certifiedSize - min(a.certifiedSize, a.keptSize)
}

// CheckArchive returns nil if the kept log has every record that a payments feed can have shown. It does not
// require the buckets in lostURLs to be readable. Its error names the next step.
func (a *Assessment) CheckArchive(lostURLs []string) error {
	var unreadErr error
	for _, url := range slices.Sorted(maps.Keys(a.buckets)) {
		reports := a.buckets[url]
		replicas := slices.Sorted(maps.Keys(reports))
		var advice string
		if len(reports) < a.weakQuorumSize {
			advice = "; no other node names it, so if it has never been a bucket of this cluster, stop those faulty replicas and repeat the command"
		}
		switch size, isRead := a.findSize(reports); {
		case size == contradictingSize:
			return fmt.Errorf("the bucket %q holds another log than the nodes, according to replicas %v, and its payments may have been made; "+
				"restore from it into empty data directories, or void its further records with `accept-loss --discard-archived-records`%s", url, replicas, advice)
		case size > a.keptSize:
			return fmt.Errorf("the nodes hold %d records and the archive has %d, in %q according to replicas %v, whose payments may have been made; "+
				"stop the nodes, run `quorate restore` for each, with the node's --data, and start them; "+
				"if that cannot succeed, void the remaining records with `accept-loss --discard-archived-records`; "+
				`a rehearsal needs "rehearsal": true in every cluster.json instead%s`, a.keptSize, size, url, replicas, advice)
		case !isRead && unreadErr == nil && !slices.Contains(lostURLs, url):
			unreadErr = fmt.Errorf("replicas %v cannot read a bucket, %q, which may hold further payments: %#q; make it readable; "+
				"only if it is lost or a rehearsal's, give it up with `accept-loss --lost-bucket URL`%s", replicas, url, cmp.Or(reports.findReadError(), "it has not answered yet"), advice)
		}
	}
	if unreadErr == nil && a.shownSize == wire.VoidedShownSize {
		return fmt.Errorf("a gateway has shown payments that an earlier accepted loss in the nodes' log has voided, so the buckets %q may be those of an unmarked rehearsal; "+
			`discard this log as in "Repair a fork", and restore from the original's bucket; `+
			"if that loss has voided them on purpose, repeat its `accept-loss --discard-archived-records`", slices.Sorted(maps.Keys(a.buckets)))
	}
	if unreadErr == nil && a.shownSize > a.keptSize {
		return fmt.Errorf("a gateway has shown the payments of %d records, according to its directory or a payer's cursor, and the nodes and their buckets %q hold %d, so a bucket is outdated or the archive has moved; "+
			"stop the nodes, run `quorate restore --archive URL` with the current bucket and the node's --data for each, and start them; "+
			"if an earlier accepted loss has voided that cursor, stop its payer, and restart the gateways and then the nodes; "+
			"if the bucket is lost, void the remaining records with `accept-loss --discard-archived-records`", a.shownSize, slices.Sorted(maps.Keys(a.buckets)), a.keptSize)
	}
	return unreadErr
}
