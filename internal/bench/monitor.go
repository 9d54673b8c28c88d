package bench

import (
	"context"
	"io/fs"
	"net/http"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

const (
	sampleInterval = time.Second
	scrapeTimeout  = 3 * time.Second
)

type monitoredNode struct{ metricsAddress, dataDirectory string }

// counters holds the cumulative metrics of one node, or their sum.
type counters struct {
	cpuSeconds, leaderTimeouts, consensusBytes, rationaleBytes float64
	modelCalls, modelSeconds, writtenBytes                     float64
}

func (c *counters) addIncrease(from, to counters) {
	c.cpuSeconds += to.cpuSeconds - from.cpuSeconds
	c.leaderTimeouts += to.leaderTimeouts - from.leaderTimeouts
	c.consensusBytes += to.consensusBytes - from.consensusBytes
	c.rationaleBytes += to.rationaleBytes - from.rationaleBytes
	c.modelCalls += to.modelCalls - from.modelCalls
	c.modelSeconds += to.modelSeconds - from.modelSeconds
	c.writtenBytes += to.writtenBytes - from.writtenBytes
}

// Resources holds the largest value of each gauge among the nodes.
type Resources struct {
	RSSBytes        int64 `json:"rss_bytes"`
	Goroutines      int64 `json:"goroutines"`
	FileDescriptors int64 `json:"file_descriptors"`
}

func (r *Resources) raiseTo(other Resources) {
	r.RSSBytes, r.Goroutines, r.FileDescriptors = max(r.RSSBytes, other.RSSBytes), max(r.Goroutines, other.Goroutines), max(r.FileDescriptors, other.FileDescriptors)
}

type sample struct {
	counters
	Resources
	logSize uint64
}

// usage is what the nodes consumed from the start of the load to the end of the drain.
type usage struct {
	// hasMetrics is false if some node was never sampled.
	hasMetrics        bool
	increase          counters
	first, peak, last Resources
	diskBytes         int64
	clientCPUSeconds  float64
	elapsed           time.Duration
}

// nodeSeries accumulates the samples of one node.
type nodeSeries struct {
	first, last *sample
	increase    counters
	peak        Resources
}

func (s *nodeSeries) addSample(next *sample) {
	switch {
	case next == nil:
		return
	case s.first == nil:
		s.first = next
	case next.cpuSeconds < s.last.cpuSeconds || next.consensusBytes < s.last.consensusBytes:
		s.increase.addIncrease(counters{}, next.counters) // The node has restarted.
	default:
		s.increase.addIncrease(s.last.counters, next.counters)
	}
	s.last = next
	s.peak.raiseTo(next.Resources)
}

// monitor samples the metrics endpoint of every node.
type monitor struct {
	// stop takes a last sample. Further calls return the same usage.
	stop func() usage
}

func startMonitor(ctx context.Context, nodes []monitoredNode) monitor {
	httpClient := &http.Client{Timeout: scrapeTimeout, Transport: &http.Transport{DisableCompression: true}}
	initialDiskBytes, initialCPUSeconds, start := measureDiskBytes(nodes), measureOwnCPUSeconds(), time.Now()
	series := make([]nodeSeries, len(nodes))
	done := make(chan struct{})
	var samplers sync.WaitGroup
	for index, node := range nodes {
		addSample := func() { series[index].addSample(scrapeMetrics(ctx, httpClient, node.metricsAddress)) }
		addSample()
		samplers.Go(func() {
			for isLast := false; !isLast; addSample() {
				select {
				case <-time.After(sampleInterval):
				case <-done:
					isLast = true
				}
			}
		})
	}
	return monitor{sync.OnceValue(func() usage {
		close(done)
		total := usage{hasMetrics: len(nodes) > 0, elapsed: time.Since(start), clientCPUSeconds: measureOwnCPUSeconds() - initialCPUSeconds}
		samplers.Wait()
		httpClient.CloseIdleConnections()
		total.diskBytes = measureDiskBytes(nodes) - initialDiskBytes
		for _, node := range series {
			if node.first == nil {
				total.hasMetrics = false
				break
			}
			total.increase.addIncrease(counters{}, node.increase)
			total.first.raiseTo(node.first.Resources)
			total.peak.raiseTo(node.peak)
			total.last.raiseTo(node.last.Resources)
		}
		return total
	})}
}

// scrapeMetrics returns nil if the node does not answer.
func scrapeMetrics(ctx context.Context, httpClient *http.Client, address string) *sample {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return nil
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return nil
	}
	// An empty labelValue selects the sum over all label values.
	getValue := func(name, labelValue string) (sum float64) {
		for _, metric := range families[name].GetMetric() {
			if labelValue == "" || metric.GetLabel()[0].GetValue() == labelValue {
				sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
		}
		return sum
	}
	return &sample{
		counters{
			cpuSeconds:     getValue("process_cpu_seconds_total", ""),
			leaderTimeouts: getValue("quorate_leader_timeouts_total", ""),
			consensusBytes: getValue("quorate_sent_bytes_total", "consensus"),
			rationaleBytes: getValue("quorate_sent_bytes_total", "rationale"),
			modelCalls:     getValue("quorate_model_calls_total", ""),
			modelSeconds:   getValue("quorate_model_seconds_total", ""),
			writtenBytes:   getValue("quorate_disk_written_bytes_total", ""),
		},
		Resources{
			RSSBytes:        int64(getValue("process_resident_memory_bytes", "")),
			Goroutines:      int64(getValue("go_goroutines", "")),
			FileDescriptors: int64(getValue("process_open_fds", "")),
		},
		uint64(getValue("quorate_log_size", "")),
	}
}

func measureDiskBytes(nodes []monitoredNode) (total int64) {
	for _, node := range nodes {
		// A running node deletes files during the walk, so errors are skipped.
		_ = filepath.WalkDir(node.dataDirectory, func(_ string, entry fs.DirEntry, _ error) error {
			if entry != nil && entry.Type().IsRegular() {
				if info, err := entry.Info(); err == nil {
					total += info.Size()
				}
			}
			return nil
		})
	}
	return total
}

func measureOwnCPUSeconds() float64 {
	var resourceUsage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &resourceUsage)
	return time.Duration(resourceUsage.Utime.Nano() + resourceUsage.Stime.Nano()).Seconds()
}
