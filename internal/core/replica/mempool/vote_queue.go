package mempool

import "slices"

// voteQueue holds votes and reports in one order, so that a vote precedes the report that ends its window.
type voteQueue struct {
	itemQueue
	poppedCount int
	// reports starts with the newest report whose votes have all been popped.
	reports []queuedReport
}

type queuedReport struct {
	Report
	// voteCount is the number of votes that were ever pushed before the report.
	voteCount int
}

// pushReport replaces the last report if no vote lies between them.
func (q *voteQueue) pushReport(report Report) {
	voteCount := q.poppedCount + len(q.items)
	if last := len(q.reports) - 1; last >= 0 && q.reports[last].voteCount == voteCount {
		q.reports = q.reports[:last]
	}
	q.reports = append(q.reports, queuedReport{report, voteCount})
}

func (q *voteQueue) popItem(cost int) {
	q.itemQueue.popItem(cost)
	q.poppedCount++
}

// removeItems keeps each report behind the remaining votes that preceded it.
func (q *voteQueue) removeItems(isRemoved func(encoded []byte) bool) {
	removedCount, itemIndex := 0, 0
	for position := range q.reports {
		for ; q.poppedCount+itemIndex < q.reports[position].voteCount; itemIndex++ {
			if isRemoved(q.items[itemIndex]) {
				removedCount++
			}
		}
		q.reports[position].voteCount -= removedCount
	}
	q.itemQueue.removeItems(isRemoved)
	q.getReport() // This discards the superseded reports, also while the replica signs no block.
}

// RemoveVotes drops the queued ones of votes. It identifies a vote by the array of the slice that AddVote has received.
func (m *Pool) RemoveVotes(votes [][]byte) {
	if len(votes) == 0 || m.GetVoteBytes() == 0 {
		return
	}
	firstBytes := make(map[*byte]bool, len(votes))
	for _, encoded := range votes {
		firstBytes[&encoded[0]] = true
	}
	isRemoved := func(encoded []byte) bool { return firstBytes[&encoded[0]] }
	m.urgent.removeItems(isRemoved)
	m.late.removeItems(isRemoved)
}

// GetReport returns the newest report whose votes have all been popped, or an empty item if there is none.
func (q *voteQueue) getReport() Report {
	dueCount := 0
	for dueCount < len(q.reports) && q.reports[dueCount].voteCount <= q.poppedCount {
		dueCount++
	}
	if dueCount == 0 {
		return Report{Item: []byte{}}
	}
	q.reports = slices.Delete(q.reports, 0, dueCount-1)
	return q.reports[0].Report
}

// Report is the last item of a block, and the expiry watermark for its header.
type Report struct {
	Item            []byte
	ExpiryWatermark uint64
}

// AddReport queues report behind all urgent votes so far.
func (m *Pool) AddReport(report Report) { m.urgent.pushReport(report) }

// GetReport returns the newest report that follows no queued vote, or an empty item if there is none.
func (m *Pool) GetReport() Report { return m.urgent.getReport() }

// HasVotes reports whether a vote that a report must follow is queued.
func (m *Pool) HasVotes() bool { return len(m.urgent.items) > 0 }

// GetVoteBytes returns the size of the queued votes.
func (m *Pool) GetVoteBytes() int { return m.urgent.byteCount + m.late.byteCount }

// GetTakenVoteCount returns the number of urgent votes that TakePayload has returned.
func (m *Pool) GetTakenVoteCount() int { return m.urgent.poppedCount }
