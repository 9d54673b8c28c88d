package archivesim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/archive/archiver"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
)

// loseAllDisks destroys every data directory just after some payments, and follows the runbook. With hasOldBackups, the node
// directories also lose their newest checkpoint and URLs. With losesBucket, one of two whole buckets is lost too.
func (s *simulation) loseAllDisks(hasOldBackups, losesBucket bool) {
	if s.needsArchiver || losesBucket {
		s.waitUntilWhole()
	}
	if losesBucket && len(s.listStores()) > 1 {
		s.deleteBucket()
	}
	s.decideClaims(3)
	time.Sleep(time.Duration(s.random.Int64N(int64(3 * evidenceDelay))))
	s.decideClaims(2)
	for _, m := range s.members {
		s.wipeNode(m)
		if m.setModelStalled(false); hasOldBackups {
			require.NoError(s.t, os.RemoveAll(filepath.Join(m.config.Directory, deployment.NodeTrustedCheckpointFileName)))
		}
	}
	keptSize, err := s.restoreCluster(nil, nil)
	if err != nil {
		s.t.Logf("the restore needs the operator: %v", err)
		s.countEvent("refused restore")
		s.endRequestFailures()
		var namedURLs, lostURLs []string
		for _, url := range s.allURLs {
			if store := s.findStore(url); store.isDeleted || len(store.copyObjects().listKeys("/checkpoint")) == 0 {
				lostURLs = append(lostURLs, url)
			} else if slices.Contains(s.urls, url) {
				namedURLs = append(namedURLs, url)
			}
		}
		s.waitUntil("restore", func() (err error) {
			keptSize, err = s.restoreCluster(namedURLs, lostURLs)
			return err
		})
	}
	s.truncateModel(keptSize)
	s.needsTakeover, s.needsArchiver = true, true
	if s.random.IntN(2) == 0 {
		s.endFaults()
	}
}

// restoreCluster returns the number of records that the accepted loss keeps.
func (s *simulation) restoreCluster(namedURLs, lostURLs []string) (keptSize uint64, _ error) {
	s.stopNodes()
	for _, m := range s.members {
		if err := restoreNode(s.t.Context(), m.config, namedURLs); err != nil {
			return 0, err
		}
	}
	s.startNodes()
	// The clients show the nodes their checkpoints.
	time.Sleep(3 * time.Second)
	err := s.runCommand(time.Minute, func(ctx context.Context, session *admin.Session) error {
		session.AllowLostBuckets(lostURLs)
		losses, _, err := session.AcceptLoss(ctx, "")
		if len(losses) == 0 {
			return errors.Join(err, errors.New("accept-loss has signed nothing"))
		}
		keptSize, s.generation = losses[0].Acceptance.Size, losses[0].Acceptance.Generation
		return err
	})
	return keptSize, err
}

// truncateModel forgets the void records, and the items that had not reached a bucket.
func (s *simulation) truncateModel(keptSize uint64) {
	for index := range s.shownPayments {
		if index >= keptSize {
			s.failCheck("payments", fmt.Errorf("the loss keeps %d records, and the payment of record %d was shown", keptSize, index))
		}
	}
	s.waitUntilNodesReady()
	previousLog, previousDecisions := s.log[:min(keptSize, uint64(len(s.log)))], s.decisions
	s.log, s.decisions, s.horizon, s.restoreTime = nil, nil, time.Time{}, time.Now()
	s.readArchiveURLs()
	for index, event := range previousLog {
		if index >= len(s.log) || !bytes.Equal(s.log[index].Certificate.Record, event.Certificate.Record) {
			s.failCheck("restore", fmt.Errorf("the kept record %d has changed", index))
		}
	}
	var contents []bucketContent
	for _, store := range s.listStores() {
		contents, store.excusedBefore = append(contents, s.readContent(store.copyObjects())), s.restoreTime
	}
	s.singleCopyBefore, s.hasEvicted = s.restoreTime, false
	for position, previous := range previousDecisions {
		if previous.index >= keptSize {
			if len(previous.archivedItems) > 0 {
				s.failCheck("restore", fmt.Errorf("the loss keeps %d records, and every bucket had %v", keptSize, previous))
			}
			s.countEvent("void decision")
			continue
		}
		d := s.decisions[position]
		d.readItems, d.archivedItems, d.mayBeDeleted = previous.readItems, previous.archivedItems, previous.mayBeDeleted
		maps.DeleteFunc(d.readItems, func(read item, _ bool) bool {
			return !d.archivedItems[read] && !slices.ContainsFunc(contents, func(content bucketContent) bool { return content.items[d.index][read] })
		})
		// A slot that was still open is unreadable until an archiver of the new generation closes it.
		d.firstItems = d.archivedItems.selectKind(kindClaim)
	}
}

func (s *simulation) takeOverBuckets() error {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	_, err := archiver.TakeOver(ctx, archiver.Options{Config: s.config, Source: s.client, Logger: s.logger}, archiver.TakeoverOptions{ChallengeTimeout: archiver.ChallengeTimeout})
	return err
}
