package transport

import (
	"context"
	"crypto/ed25519"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// genesisHeader carries the genesis digest of the caller's cluster.json.
const genesisHeader = "quorate-genesis"

// GenesisMismatchCode is the status code of a call whose genesis digest is not the server's.
const GenesisMismatchCode = codes.Unauthenticated

// WithGenesis is an option of Dial that presents genesisDigest with every call.
func WithGenesis(genesisDigest string) grpc.DialOption {
	return grpc.WithPerRPCCredentials(genesisCredentials{genesisHeader: genesisDigest})
}

type genesisCredentials map[string]string

func (c genesisCredentials) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return c, nil
}

func (genesisCredentials) RequireTransportSecurity() bool { return true }

// HasGenesis reports whether the caller of a gRPC handler has presented a genesis digest.
func HasGenesis(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, genesisHeader)) > 0
}

// RequireGenesis is an option of NewServer that refuses every call that presents a digest other
// than genesisDigest, and passes the caller's key and digest to reportMismatch, which must not
// block. A client of the first release presents no digest, and passes; see HasGenesis.
func RequireGenesis(genesisDigest string, reportMismatch func(callerKey ed25519.PublicKey, callerDigest string)) grpc.ServerOption {
	return genesisOption{digest: genesisDigest, reportMismatch: reportMismatch}
}

type genesisOption struct {
	grpc.EmptyServerOption
	digest         string
	reportMismatch func(ed25519.PublicKey, string)
}

func (o genesisOption) checkCaller(callerKey ed25519.PublicKey, header metadata.MD) error {
	presented := header[genesisHeader]
	if o.digest == "" || len(presented) == 0 || presented[0] == o.digest {
		return nil
	}
	o.reportMismatch(callerKey, presented[0])
	return status.Errorf(GenesisMismatchCode,
		"the caller's cluster.json has genesis digest %.16s and the node's has %.16s; restore the cluster.json that `quorate init` wrote", presented[0], o.digest)
}
