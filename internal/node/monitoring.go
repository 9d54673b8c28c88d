package node

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/transport/httpserver"
)

type metrics struct {
	registry        *prometheus.Registry
	sentBytes       *prometheus.CounterVec
	droppedMessages *prometheus.CounterVec
	votes           *prometheus.CounterVec
}

func newMetrics(n *node) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), newDiskWriteCounter())
	factory := promauto.With(registry)
	addGauge := func(name, help string, read func(*view) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return read(n.view.Load()) })
	}
	addCounter := func(name, help string, read func(*view) uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(read(n.view.Load())) })
	}
	addFlag := func(name, help string, read func(*view) bool) {
		addGauge(name, help, func(v *view) float64 {
			if read(v) {
				return 1
			}
			return 0
		})
	}
	addFlag("quorate_ready", "1 while the node has recovered, executes commits and has a working disk.",
		func(v *view) bool {
			return n.describeReplicaProblem(v) == "" && !n.trustedCheckpoint.isUnwritable.Load()
		})
	addGauge("quorate_disk_available_ratio", "The share of the data directory's volume that the node can still use.", func(*view) float64 {
		usage, _ := n.disk.FileSystem.GetDiskUsage(n.dataDirectory)
		return float64(usage.AvailBytes) / float64(usage.TotalBytes)
	})
	addFlag("quorate_halted", "1 while the node's log lacks or contradicts certified records.", func(v *view) bool { return v.logProblem != nil })
	addGauge("quorate_log_generation", "Losses that the admin has accepted, as of the newest certified checkpoint.", func(v *view) float64 { return float64(v.generation) })
	addFlag("quorate_archive_incomplete", "1 until the node has verified its claims and votes, and while it lacks any.",
		func(v *view) bool { return v.hasArchiveGap || !n.isArchiveScrubbed.Load() })
	addFlag("quorate_eviction_blocked", "1 while the node cannot verify the archived copy of a claim that is older than eviction_delay.",
		func(*view) bool { return n.evictionVerifier.IsBlocked() })
	addGauge("quorate_evicted_time_seconds", "The Unix time before which only the archive holds claims, votes and rationales, or 0.",
		func(v *view) float64 { return float64(max(0, v.evictedTime.Unix())) })
	addGauge("quorate_retention_headroom_seconds", "The time by which the oldest legal hold lets the retention horizon advance; +Inf without either.", func(v *view) float64 {
		if oldest, hasHold := v.ledger.GetOldestLegalHoldTime(); hasHold && !v.status.RetentionHorizon.IsZero() {
			return oldest.Sub(v.status.RetentionHorizon).Seconds()
		}
		return math.Inf(1)
	})
	addGauge("quorate_shard_rebuild_progress", "The share of its rationale shards that the node has verified or rebuilt; 1 means that redundancy is verified.",
		func(*view) float64 { return float64(n.rationales.GetHealth().Progress) })
	addGauge("quorate_pending_erasures", "Erased histories whose text the node has yet to remove from its files, up to 256.", n.countPendingErasures)
	addGauge("quorate_lost_segments", "Rationale segments of which too few shards remain to rebuild them.",
		func(*view) float64 { return float64(n.rationales.GetHealth().LostCount) })
	addGauge("quorate_at_risk_segments", "Rationale segments of which the reachable nodes hold no spare shard.",
		func(*view) float64 { return float64(n.rationales.GetHealth().AtRiskCount) })
	addGauge("quorate_clock_offset_seconds", "The node's clock minus the time of new records; 0 while the node is not ready.", func(v *view) float64 {
		if n.describeReplicaProblem(v) != "" {
			return 0
		}
		return n.clock.getOffset().Seconds()
	})
	addGauge("quorate_epoch", "The newest certified epoch.", func(v *view) float64 { return float64(v.membership.Epoch) })
	addGauge("quorate_round", "The highest stored DAG round.", func(v *view) float64 { return float64(v.round) })
	addGauge("quorate_executor_lag_seconds", "Time for which the last executed commit had waited for the executor.", func(v *view) float64 { return v.executionLag.Seconds() })
	addGauge("quorate_log_size", "Records executed.", func(v *view) float64 { return float64(v.logSize) })
	addGauge("quorate_certified_log_size", "Records under a certified checkpoint.", func(v *view) float64 { return float64(v.certifiedSize) })
	addGauge("quorate_undecided_attempts", "Admitted attempts without a decision.", func(v *view) float64 { return float64(v.undecidedCount) })
	addGauge("quorate_load", "Replies that await dispersal, as a fraction of their memory bound.", func(*view) float64 { return n.voter.GetAdmission().MemoryLoad })
	addGauge("quorate_headroom", "Further attempts for which the node reports capacity.", func(*view) float64 { return float64(n.voter.GetAdmission().Report.AttemptCount) })
	addGauge("quorate_waiting_claims", "Ordered claims for which no quorum has capacity yet.", func(*view) float64 { return float64(n.voter.GetAdmission().WaitingCount) })
	addGauge("quorate_vote_delay_seconds", "Time from a model's reply to the execution of its vote.",
		func(*view) float64 { return n.voter.GetAdmission().VoteDelay.Seconds() })
	addCounter("quorate_leader_timeouts_total", "Rounds in which the leader timeout expired.", func(v *view) uint64 { return v.counters.LeaderTimeouts })
	addCounter("quorate_skipped_slots_total", "Blocks that were missing or too late to commit in their own round.", func(v *view) uint64 { return v.counters.SkippedSlots })
	addCounter("quorate_incarnation_conflicts_total", "Conflicting blocks or votes from different process starts of one replica.",
		func(v *view) uint64 { return v.counters.IncarnationConflicts })
	addCounter("quorate_state_transfers_total", "Snapshots installed from peers.", func(v *view) uint64 { return v.counters.StateTransfers })
	addCounter("quorate_rejected_responses_total", "Responses to fetches that were empty or failed verification.",
		func(v *view) uint64 { return v.counters.RejectedResponses })
	m := &metrics{
		registry:  registry,
		sentBytes: factory.NewCounterVec(prometheus.CounterOpts{Name: "quorate_sent_bytes_total", Help: "Bytes sent to peers."}, []string{"channel"}),
		droppedMessages: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "quorate_dropped_peer_messages_total", Help: "Messages from or to a peer that were dropped, by reason: invalid, queue_full or disconnected.",
		}, []string{"peer", "reason"}),
		votes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "quorate_votes_total", Help: "Votes of this replica, by result: answer, or the reason of an abstention.",
		}, []string{"result"}),
	}
	m.votes.WithLabelValues("answer")
	return m
}

func (m *metrics) countVote(vote *wire.Vote) {
	m.votes.WithLabelValues(cmp.Or(vote.AbstentionReason, "answer")).Inc()
}

// serveMonitoring serves metrics, health and profiles over plain HTTP. None holds claim data.
func (n *node) serveMonitoring(fail func(error)) (stop func(), err error) {
	if n.config.MetricsAddress == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", n.config.MetricsAddress)
	if err != nil {
		return nil, fmt.Errorf("metrics_address: %w", err)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(n.metrics.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if cause := n.describeUnreadiness(); cause != "" {
			http.Error(writer, cause, http.StatusServiceUnavailable)
		}
	})
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	go func() { fail(httpserver.Serve(server, listener, 0)) }()
	return func() { _ = server.Close() }, nil
}
