package replica

import "slices"

// voteQueue holds votes and reports in one order, so that a vote precedes the report that ends its window.
type voteQueue struct {
	itemQueue
	poppedCount int
	// reports starts with the newest report whose votes have all been popped.
	reports []queuedReport
}

type queuedReport struct {
	blockReport
	// voteCount is the number of votes that were ever pushed before the report.
	voteCount int
}

// pushReport replaces the last report if no vote lies between them.
func (q *voteQueue) pushReport(report blockReport) {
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

// getReport returns the newest report whose votes have all been popped, or an empty item if there is none.
func (q *voteQueue) getReport() blockReport {
	dueCount := 0
	for dueCount < len(q.reports) && q.reports[dueCount].voteCount <= q.poppedCount {
		dueCount++
	}
	if dueCount == 0 {
		return blockReport{item: []byte{}}
	}
	q.reports = slices.Delete(q.reports, 0, dueCount-1)
	return q.reports[0].blockReport
}
