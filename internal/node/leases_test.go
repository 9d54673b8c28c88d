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
	now := time.Now()
	updateLease := func(holder string, recordIndex *uint64) map[uint64]string {
		holders := map[uint64]string{}
		for _, lease := range table.applyRequest(now, &wire.Lease{Holder: holder, RecordIndex: recordIndex}).Leases {
			holders[lease.GetRecordIndex()] = lease.Holder
		}
		return holders
	}
	require.Equal(t, map[uint64]string{0: "ada"}, updateLease("ada", new(uint64(0))))
	require.Equal(t, map[uint64]string{0: "ada"}, updateLease("bob", new(uint64(0))))
	require.Equal(t, map[uint64]string{1: "ada"}, updateLease("ada", new(uint64(1))))
	now = now.Add(15*time.Minute - time.Second)
	require.Equal(t, map[uint64]string{0: "bob", 1: "ada"}, updateLease("bob", new(uint64(0))))
	now = now.Add(time.Second)
	require.Equal(t, map[uint64]string{0: "bob"}, updateLease("", nil))
	require.Empty(t, updateLease("bob", nil))

	for index := range uint64(wire.MaxLeaseCount + 1) {
		table.applyRequest(now, &wire.Lease{Holder: fmt.Sprint(index), RecordIndex: &index})
	}
	require.Len(t, updateLease("", nil), wire.MaxLeaseCount)
	require.NotContains(t, updateLease("", nil), uint64(0))
}
