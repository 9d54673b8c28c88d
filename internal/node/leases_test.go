package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestLeaseTable(t *testing.T) {
	var table leaseTable
	now, clientID, version := time.Now(), uint64(1), uint64(5)
	updateLease := func(holder string, recordIndex *uint64) []string {
		return table.applyRequest(now, &wire.LeaseRequest{
			Updates: []*wire.Lease{{Holder: holder, RecordIndex: recordIndex}}, ClientId: clientID, Version: version, QueriedIndexes: []uint64{0, 1},
		}).Holders
	}
	listIndexes := func() []uint64 {
		return table.applyRequest(now, &wire.LeaseRequest{ListsLeasedIndexes: true}).LeasedIndexes
	}
	require.Equal(t, []string{"ada", ""}, updateLease("ada", new(uint64(0))))
	require.Equal(t, []string{"ada", ""}, updateLease("bob", new(uint64(0))))
	require.Equal(t, []string{"ada", ""}, updateLease("bob", nil), "a refused holder cannot end the lease")
	require.Equal(t, []string{"", "ada"}, updateLease("ada", new(uint64(1))))
	now = now.Add(15*time.Minute - time.Second)
	require.Equal(t, []string{"bob", "ada"}, updateLease("bob", new(uint64(0))))
	now = now.Add(time.Second)
	require.Equal(t, []uint64{0}, listIndexes())

	version--
	require.Equal(t, []string{"bob", ""}, updateLease("bob", nil), "a delayed update is ignored")
	clientID++
	require.Equal(t, []string{"", ""}, updateLease("bob", nil), "the versions of two clients are unrelated")

	for index := range uint64(wire.MaxLeaseCount + 1) {
		updateLease(fmt.Sprint(index), &index)
	}
	require.Len(t, listIndexes(), wire.MaxLeaseCount)
	require.NotContains(t, listIndexes(), uint64(0))
}
