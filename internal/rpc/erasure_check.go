package rpc

import (
	"context"

	"google.golang.org/grpc/metadata"
)

const erasureCheckHeader = "quorate-erasure-check"

// WithErasureCheck declares that the caller of Submit handles SubmitResponse.ErasedIndexes. A client of an earlier
// release would resend the refused batch until all its other claims had timed out.
func WithErasureCheck(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, erasureCheckHeader, "1")
}

// HasErasureCheck reports whether the caller of a handler has used WithErasureCheck.
func HasErasureCheck(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, erasureCheckHeader)) > 0
}
