package gateway

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/record"
)

func TestWaiverOfARemovedReplicaIsExported(t *testing.T) {
	status := &record.Status{Replicas: []record.ReplicaStatus{
		{Index: 0, Family: "a", Role: cluster.Removed},
		{Index: 1, Family: "b", Role: cluster.Removed, Waiver: claim.WaivedWithDissent},
	}}
	var waiverLabels [][]string
	exportStatus(status, func(description *prometheus.Desc, value float64, labels ...string) {
		if description == waiverGauge && value == 1 {
			waiverLabels = append(waiverLabels, labels)
		}
	})
	require.Equal(t, [][]string{{"1", "b", "dissent_waiver"}}, waiverLabels)
}
