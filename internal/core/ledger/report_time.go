package ledger

// GetReportTime returns the clock reading, in Unix milliseconds, in the last executed report of replica, or 0.
func (l *Ledger) GetReportTime(replica int) int64 {
	if replica >= len(l.state.Replicas) {
		return 0
	}
	return l.state.Replicas[replica].Report.GetUnixMilliseconds()
}
