package transport

import (
	"crypto/tls"

	"google.golang.org/grpc"
)

type silentRefusalOption struct {
	grpc.EmptyServerOption
	isSilent func() bool
}

// WithSilentRefusal is an option of NewServer. While isSilent reports true, the server closes the
// connection of an unknown key without a TLS alert. A client takes that alert for the revocation of its
// key, so a node must not send it before it has executed the log that may add the key.
func WithSilentRefusal(isSilent func() bool) grpc.ServerOption {
	return silentRefusalOption{isSilent: isSilent}
}

func (o silentRefusalOption) applyTo(config *tls.Config) {
	base := config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		derived := base.Clone()
		derived.VerifyConnection = func(state tls.ConnectionState) error {
			isSilent, err := o.isSilent(), base.VerifyConnection(state)
			if isSilent && err != nil {
				_ = hello.Conn.Close()
			}
			return err
		}
		return derived, nil
	}
}
