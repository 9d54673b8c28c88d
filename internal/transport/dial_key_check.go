package transport

import (
	"crypto/ed25519"

	"google.golang.org/grpc"
)

// DialWithKeyCheck is Dial for a server whose key passes checkKey. checkKey runs before the server can refuse key.
func DialWithKeyCheck(address string, key ed25519.PrivateKey, checkKey func(ed25519.PublicKey) error, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	return dialServer(address, key, checkKey, options)
}
