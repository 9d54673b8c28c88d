package gateway

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/record"
)

// Without an archive, a size of 0 would fire the alert on waiting payments.
func TestArchivedSizeIsExportedOnlyWithAnArchive(t *testing.T) {
	listValues := func(archivedSize *uint64) (values []float64) {
		exportStatus(&record.Status{LogSize: 9, ArchivedLogSize: archivedSize}, func(description *prometheus.Desc, value float64, _ ...string) {
			if description == archivedSizeGauge {
				values = append(values, value)
			}
		})
		return values
	}
	require.Equal(t, []float64{5}, listValues(new(uint64(5))))
	require.Empty(t, listValues(nil))
}
