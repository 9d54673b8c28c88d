package gateway

import (
	"context"
	"fmt"
	"net/http"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/concurrency/reservation"
	"github.com/lorvane/quorate/internal/gateway/api"
)

// A read reserves capacity from before it asks the nodes until its response is written.
const (
	// readUnitBytes is about what one record with its certificate takes while it is verified and encoded.
	readUnitBytes = 7 << 10
	readCapacity  = 32_000
	// Slow readers hold their reservations for minutes. Beside them, readOverflowCapacity has a largest page for each of 16 tokens.
	readOverflowCapacity = 32_000
	// An audit holds the replies of two ballots of 13 replicas. The encoder's buffer holds one reply with 6 bytes
	// for each control character, and may have twice that capacity.
	auditReplyBytes = 2 * 13 * claim.MaxReplyBytes
	auditReadSize   = (auditReplyBytes+2*6*claim.MaxReplyBytes)/readUnitBytes + 100
	// A page of an export with claims holds over a hundred audits without their replies.
	exportReadSize, claimExportReadSize = 1000, 8000
	// readQueueTimeout leaves a read a quarter of its timeout. The front of a long queue would otherwise have none left.
	readQueueTimeout = client.DefaultReadTimeout * 3 / 4
	// minBufferBytes of a response are buffered without a reservation.
	minBufferBytes = 64 << 10
)

func newReadPool() *reservation.Pool {
	return reservation.NewPool(readCapacity, readOverflowCapacity, readQueueTimeout)
}

// getBufferLimit returns the bytes of the response that may be buffered under the read reservation of ctx.
func getBufferLimit(ctx context.Context) int {
	return max(minBufferBytes, reservation.GetSize(ctx)*readUnitBytes)
}

// A request reserves the bytes of its body from before they are read until its response is written.
// One token's half of bodyCapacity holds 2,048 claims of the largest size.
const bodyCapacity = 256 << 20

var errBodyCapacity = api.NewProblem(http.StatusTooManyRequests, api.CodeOverloaded,
	fmt.Sprintf("the live or the bulk requests in progress may have %d MiB of bodies, and those of one token half of that", bodyCapacity>>20))

func newBodyPool() *reservation.Pool { return reservation.NewPool(bodyCapacity, 0, 0) }
