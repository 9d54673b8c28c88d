package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"
)

// newDiskWriteCounter counts the bytes that the process has sent to storage, including those of
// files that it has since deleted. It stays at 0 on a system without /proc.
func newDiskWriteCounter() prometheus.Collector {
	options := prometheus.CounterOpts{Name: "quorate_disk_written_bytes_total", Help: "Bytes that the process has written to storage (Linux only)."}
	return prometheus.NewCounterFunc(options, func() float64 {
		process, err := procfs.Self()
		if err != nil {
			return 0
		}
		statistics, _ := process.IO()
		return float64(statistics.WriteBytes)
	})
}
