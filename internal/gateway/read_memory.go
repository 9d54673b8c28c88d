package gateway

import (
	"time"

	"github.com/lorvane/quorate/internal/concurrency/reservation"
)

// A read reserves room from before it asks the nodes until its response is written. The unit is one
// record with its certificate, which takes about 7 KB while it is verified and encoded.
const (
	readCapacity = 32_000
	// An audit holds the rationales, and a page of an export with claims holds over a hundred audits without them.
	auditReadSize, exportReadSize, claimExportReadSize = 500, 1000, 8000
	readQueueTimeout                                   = 20 * time.Second
)

func newReadPool() *reservation.Pool { return reservation.NewPool(readCapacity, readQueueTimeout) }
