package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sort"
	"strings"
	"time"
)

func (o *operation) readsBucket() bool {
	return o.Kind == kindArchivedCheckpoint || o.Kind == kindArchivedBundle || o.Kind == kindArchivedIndex
}

// readArchivedRecords returns the records that the bucket had at the end, up to the first that it lacked.
func (c *checker) readArchivedRecords() (leaves [][]byte) {
	for _, o := range c.operations {
		if o.Kind == kindArchivedBundle {
			records, err := splitBundle(o.content)
			isIntact := o.Status == http.StatusOK && err == nil && o.FirstIndex == len(leaves)
			if c.assertTrue(promiseArchived, isIntact, "%v: %s is missing or malformed: %v", o, o.Path, err); !isIntact {
				break
			}
			leaves = append(leaves, records...)
		}
	}
	return leaves
}

// verifyArchivedCheckpoint returns the size of the log that the bucket showed to o.
func (c *checker) verifyArchivedCheckpoint(o *operation, keysByEpoch [][]string, roots []digest) int {
	if o.Status == http.StatusNotFound {
		return 0
	}
	var epoch uint
	_, epochLine, _ := strings.Cut(string(o.content), "\nepoch ")
	_, _ = fmt.Sscan(epochLine, &epoch) // verifyCheckpoint parses the line again.
	epoch = min(epoch, uint(len(keysByEpoch)-1))
	verified, err := c.verifyCheckpoint(string(o.content), keysByEpoch[epoch], int(epoch))
	c.assertTrue(promiseArchived, err == nil && verified.treeSize < len(roots) && roots[verified.treeSize] == verified.root,
		"%v: the checkpoint of size %d is invalid, or no prefix of the %d archived records: %v", o, verified.treeSize, len(roots)-1, err)
	return verified.treeSize
}

// checkArchive checks that the bucket already covers each payment that a page shows, that its log only grows, and
// that it ends with every record and its evidence.
func (c *checker) checkArchive() {
	if !slices.ContainsFunc(c.operations, (*operation).readsBucket) {
		return
	}
	leaves := c.readArchivedRecords()
	roots, keysByEpoch := computePrefixRoots(leaves), c.listKeysByEpoch()
	for _, e := range c.log {
		c.assertTrue(promiseArchived, e.index < len(leaves) && bytes.Equal(leaves[e.index], e.leaf), "the bucket lacks index %d, or has another record", e.index)
	}
	// One goroutine reads the checkpoints, so they are ordered by their start too.
	readings := []lowerBound{{}}
	for _, o := range c.operations {
		if o.Kind == kindArchivedCheckpoint && (o.Status == http.StatusOK || o.Status == http.StatusNotFound) {
			size, previous := c.verifyArchivedCheckpoint(o, keysByEpoch, roots), readings[len(readings)-1]
			c.assertTrue(promiseArchived, size >= previous.length, "%v: the archived log has shrunk from %d to %d records", o, previous.length, size)
			readings = append(readings, lowerBound{o.Start, size})
		}
	}
	for _, o := range c.operations {
		claimedSize := o.status.ArchivedLogSize
		if o.Kind == kindPayments && len(o.entries) > 0 {
			claimedSize = o.entries[len(o.entries)-1].index + 1
		}
		if claimedSize > 0 {
			next := sort.Search(len(readings), func(index int) bool { return readings[index].time >= o.End })
			c.assertTrue(promiseArchived, next < len(readings) && readings[next].length >= claimedSize,
				"%v needs %d archived records, which the next read of the bucket did not show", o, claimedSize)
		}
	}
	c.checkArchivedEvidence()
}

// checkArchivedEvidence checks that the bucket ends with the keys to the evidence of each decision, except those of erased histories.
func (c *checker) checkArchivedEvidence() {
	var index struct {
		Slots map[int]struct{ Extents []json.RawMessage }
	}
	for _, o := range c.operations {
		// Unmarshal adds to the slots of the earlier indexes.
		if o.Kind == kindArchivedIndex && o.Status == http.StatusOK {
			c.assertTrue(promiseArchived, json.Unmarshal(o.content, &index) == nil, "%v: %s is malformed", o, o.Path)
		}
	}
	for _, e := range c.log {
		if hasKeys := len(index.Slots[e.index].Extents) > 0; c.erasures[getOriginalID(e.ClaimID)] != nil {
			c.assertTrue(promiseErasure, !hasKeys, "the bucket has the keys of index %d, whose history is erased", e.index)
		} else if e.Kind == recordDecision {
			c.assertTrue(promiseArchived, hasKeys, "the bucket lacks the evidence of index %d", e.index)
		}
	}
}

// checkArchiveOutages checks that decisions do not wait for the archive.
func (c *checker) checkArchiveOutages() {
	for _, outage := range c.archiveOutages {
		attemptCount, decidedCount := 0, 0
		for _, sent := range c.contents {
			deadline := &operation{Start: sent.firstStart, End: sent.firstStart + decisionTimeout}
			if !sent.isRefused && !sent.isAbandoned && outage.contains(deadline.Start) && outage.contains(deadline.End) &&
				!deadline.isAffectedBy(slices.Concat(c.outages, c.overloads)) {
				if attemptCount++; sent.decision != nil && c.observationTimes[sent.decision.index] <= outage.end {
					decidedCount++
				}
			}
		}
		if c.counts["attempt that is due within an archive outage"] += attemptCount; attemptCount > 0 {
			c.assertTrue(promiseArchiveOutage, decidedCount*100 >= attemptCount*99, "%d of %d attempts were decided within the archive outage from %.0f",
				decidedCount, attemptCount, outage.start.Seconds())
		}
	}
}

// checkEvictedAudits checks that a claim which no node has is auditable while the bucket works. checkAudits verifies the bundle.
func (c *checker) checkEvictedAudits() {
	var evictedTime time.Duration
	for _, o := range c.operations {
		if o.Kind == kindEviction {
			evictedTime = o.EvictedTime
		}
		if o.Kind != kindAudit || o.Status == 0 || c.isRefusedForErasure(o) {
			continue
		}
		newestTime := time.Duration(0)
		for _, sent := range c.contentsByID[o.ClaimID] {
			if sent.decision != nil {
				newestTime = max(newestTime, time.Duration(sent.decision.Time.UnixNano()))
			}
		}
		if cmp.Or(newestTime, never) >= evictedTime {
			continue
		}
		c.counts[fmt.Sprint("audit of an evicted claim ", o.Status)]++
		if !o.isAffectedBy(slices.Concat(c.outages, c.archiveOutages, c.gatewayOutages[o.Gateway])) {
			c.assertTrue(promiseEvicted, o.Status == http.StatusOK, "%v returned no bundle of an evicted claim", o)
		}
	}
}
