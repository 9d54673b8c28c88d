package api

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/semaphore"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/verify"
)

// With OmitEpochs in the PreferHeader of a request (RFC 7240), the certificates of the response may lack their epochs,
// which its PreferenceAppliedHeader then confirms. A gateway of an earlier release ignores the header.
const (
	PreferHeader            = "Prefer"
	PreferenceAppliedHeader = "Preference-Applied"
	OmitEpochs              = "omit-epochs"
)

// plainCertificate has the members of a certificate, and matches none of its custom encoders.
type plainCertificate verify.Certificate

// WithoutEpochs is the option that encodes the certificates for OmitEpochs.
var WithoutEpochs = json.WithMarshalers(json.MarshalToFunc(func(encoder *jsontext.Encoder, certificate *verify.Certificate) error {
	plain := plainCertificate(*certificate)
	plain.Epochs = nil
	return json.MarshalEncode(encoder, &plain)
}))

type epochChainKey struct {
	origin     string
	generation uint32
}

// epochCache holds the pages of /v1/epochs that a Client has read.
type epochCache struct {
	// fetches lets one request read the pages that many need at once.
	fetches *semaphore.Weighted
	// chains maps an epochChainKey to an immutable []verify.Certificate.
	chains sync.Map
}

func (e *epochCache) getChain(key epochChainKey) []verify.Certificate {
	stored, _ := e.chains.Load(key)
	chain, _ := stored.([]verify.Certificate)
	return chain
}

// newEpochRestorer returns the option that gives each decoded certificate its epochs again. They share their memory.
// If a page cannot be read, the decoding fails and *fetchErr is the cause.
func (c *Client) newEpochRestorer(ctx context.Context, fetchErr *error) json.Options {
	return json.WithUnmarshalers(json.UnmarshalFromFunc(func(decoder *jsontext.Decoder, certificate *verify.Certificate) error {
		if err := json.UnmarshalDecode(decoder, (*plainCertificate)(certificate)); err != nil {
			return err
		}
		if signed, err := checkpoint.ParseUnverified([]byte(certificate.Checkpoint)); err == nil && signed.Epoch > 0 {
			certificate.Epochs, *fetchErr = c.fetchEpochs(ctx, signed)
		}
		return *fetchErr
	}))
}

// fetchEpochs returns the certificates of the epochs up to that of signed.
func (c *Client) fetchEpochs(ctx context.Context, signed checkpoint.Checkpoint) ([]verify.Certificate, error) {
	key, count := epochChainKey{signed.Origin, signed.Generation}, int(signed.Epoch)
	if chain := c.epochs.getChain(key); len(chain) >= count {
		return chain[:count:count], nil
	}
	if err := c.epochs.fetches.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.epochs.fetches.Release(1)
	committee := signed.Origin[strings.LastIndex(signed.Origin, "/")+1:]
	chain := c.epochs.getChain(key)
	for len(chain) < count {
		page, err := sendRequest[client.EpochPage](ctx, c, fmt.Sprintf("%s?committee=%s&after=%d", epochsPath, committee, len(chain)), nil, 0)
		if err != nil {
			return nil, err
		}
		// Another gateway behind the same address may lag.
		if page.Generation != signed.Generation || len(page.Certificates) == 0 {
			return nil, fmt.Errorf("the gateway lacks epoch %d of log generation %d", len(chain)+1, signed.Generation)
		}
		chain = slices.Concat(chain, page.Certificates)
		c.epochs.chains.Store(key, chain)
	}
	return chain[:count:count], nil
}

const epochsPath, exportPath = "/v1/epochs", "/v1/export"

// mayOmitEpochs is false for the epoch certificates themselves, and for an export, whose lines are written as they arrive.
func mayOmitEpochs(target string) bool {
	path, _, _ := strings.Cut(target, "?")
	return path != epochsPath && path != exportPath
}
