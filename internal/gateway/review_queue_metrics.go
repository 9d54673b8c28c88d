package gateway

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
)

var (
	queueDepthGauge = prometheus.NewDesc("quorate_queue_depth", "Histories that need a person. It is absent without a quorum.", []string{"cause"}, nil)
	queueAgeGauge   = prometheus.NewDesc("quorate_queue_oldest_age_seconds", "Age of the record of the oldest item, or 0 if there is none.", []string{"cause"}, nil)
	waitingAgeGauge = prometheus.NewDesc("quorate_waiting_oldest_age_seconds", "Age of the oldest commit that awaits ballots, or 0 if there is none.", nil, nil)
)

// queueCollector exports the backlog of each cause, and the age of the waiting commits, when it is scraped.
type queueCollector struct {
	client   *client.Client
	backlogs scrapeCache[[]client.QueueBacklog]
}

func (*queueCollector) Describe(output chan<- *prometheus.Desc) {
	output <- queueDepthGauge
	output <- queueAgeGauge
	output <- waitingAgeGauge
}

func (c *queueCollector) Collect(output chan<- prometheus.Metric) {
	for _, backlog := range c.backlogs.getValue(c.readBacklogs) {
		var age time.Duration
		if !backlog.OldestTime.IsZero() {
			age = max(0, time.Since(backlog.OldestTime))
		}
		if backlog.Cause == string(claim.AwaitingBallots) {
			output <- prometheus.MustNewConstMetric(waitingAgeGauge, prometheus.GaugeValue, age.Seconds())
			continue
		}
		output <- prometheus.MustNewConstMetric(queueDepthGauge, prometheus.GaugeValue, float64(backlog.Count), backlog.Cause)
		output <- prometheus.MustNewConstMetric(queueAgeGauge, prometheus.GaugeValue, age.Seconds(), backlog.Cause)
	}
}

func (c *queueCollector) readBacklogs(ctx context.Context) []client.QueueBacklog {
	backlogs, err := c.client.ReadQueueBacklogs(ctx)
	if err != nil {
		return nil
	}
	if waiting, err := c.client.ReadWaitingBacklog(ctx); err == nil {
		backlogs = append(backlogs, waiting)
	}
	return backlogs
}
