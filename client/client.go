// Package client submits claims to a Quorate cluster and reads certified decisions.
//
// The client trusts no single node. Every result that it returns has been verified against a
// quorum-signed checkpoint, every other answer rests on matching replies, and up to f nodes of a
// committee may lie, stall or withhold. Results share memory with the client's cache, so callers
// must not modify them.
package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/leasing"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/client/internal/submission"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/verify"
)

// DefaultReadTimeout is the default of Options.ReadTimeout.
const DefaultReadTimeout = quorumclient.DefaultReadTimeout

// Options adjusts a Client. The zero value of each field selects its default. The limits apply
// to each committee; a submission that would exceed one gets ErrOverloaded. Live and bulk claims
// count separately toward the first two.
type Options struct {
	// MaxUnadmittedCount limits the claims whose admission is not yet proven. Default 100,000.
	MaxUnadmittedCount int
	// MaxUnadmittedBytes limits the encoded size of those claims. Default 128 MiB.
	MaxUnadmittedBytes int
	// MaxInFlightCount limits the claims that have no decision yet. Default 200,000.
	MaxInFlightCount int
	// ReadTimeout is the time after which a read without proof gets ErrUnavailable. Default 8 s.
	ReadTimeout time.Duration
	// EpochDirectory, if set, keeps the newest verified checkpoint and the certificates of replica
	// replacements across restarts. Without it a new client cannot detect that the log has lost
	// records, and needs one node that still has its key and address of cluster.json.
	EpochDirectory string
	// IsAuxiliary marks a tool that uses the key of a gateway, such as an archiver. Restored nodes
	// then still await that gateway before they continue, because it may have shown later records.
	IsAuxiliary bool
	// Logger receives epoch changes and invalid replies. Default slog.Default().
	Logger *slog.Logger
}

// Client is a connection to every node of a cluster. It is safe for concurrent use, and batches
// concurrent calls.
type Client struct {
	config  *cluster.Config
	runtime *quorumclient.Runtime
	// committees, submitters and leases are indexed by committee.
	committees []*quorumclient.Committee
	submitters []*submission.Submitter
	leases     []*leasing.Table
	// leaseCalls maps the missing committees of a QueueView to its *leaseCombiner.
	leaseCalls sync.Map
}

// New returns a client that authenticates and signs with key, which is a client key or the admin
// key of the cluster. It connects in the background.
func New(config *cluster.Config, key ed25519.PrivateKey, options Options) (*Client, error) {
	return connectClient(config, key, options)
}

// connectClient is New with further options for each connection, such as an in-memory dialer.
func connectClient(config *cluster.Config, key ed25519.PrivateKey, options Options, dialOptions ...grpc.DialOption) (*Client, error) {
	if len(key) != ed25519.PrivateKeySize {
		return nil, errors.New("key is not an Ed25519 private key")
	}
	verifier, err := verify.New(config)
	if err != nil {
		return nil, err
	}
	limits := submission.Limits{
		MaxUnadmittedCount: cmp.Or(options.MaxUnadmittedCount, 100_000),
		MaxUnadmittedBytes: cmp.Or(options.MaxUnadmittedBytes, 128<<20),
		MaxInFlightCount:   cmp.Or(options.MaxInFlightCount, 200_000),
	}
	c := &Client{config: config, runtime: quorumclient.NewRuntime(quorumclient.Settings{
		Key: key, Verifier: verifier, DialOptions: dialOptions, EpochDirectory: options.EpochDirectory, IsAuxiliary: options.IsAuxiliary,
		ReadTimeout: cmp.Or(options.ReadTimeout, DefaultReadTimeout), Logger: cmp.Or(options.Logger, slog.Default()),
	})}
	for index := range config.Committees {
		if err := c.connectCommittee(index, limits); err != nil {
			c.Close()
			return nil, err
		}
	}
	return c, nil
}

func (c *Client) connectCommittee(index int, limits submission.Limits) error {
	committee, err := quorumclient.NewCommittee(c.runtime, c.config, index)
	if err != nil {
		return err
	}
	submitter := submission.NewSubmitter(committee, limits, func(ctx context.Context, recordIndex uint64) (*claim.Claim, error) {
		return fetchClaim(ctx, committee, recordIndex)
	})
	c.committees, c.submitters = append(c.committees, committee), append(c.submitters, submitter)
	c.leases = append(c.leases, leasing.NewTable(committee))
	c.runtime.Workers.Go(submitter.DispatchSubmissions)
	return committee.ConnectNodes(submitter.CountReceipt)
}

// Open is New with the cluster.json and the client key of a gateway directory, which also becomes
// the default of Options.EpochDirectory.
func Open(gatewayDirectory string, options Options) (*Client, error) {
	gateway, err := deployment.LoadGateway(gatewayDirectory)
	if err != nil {
		return nil, err
	}
	options.EpochDirectory = cmp.Or(options.EpochDirectory, gatewayDirectory)
	return New(gateway.Cluster, gateway.Key, options)
}

// Close ends all calls with ErrUnavailable and closes the connections.
func (c *Client) Close() error {
	c.runtime.Close()
	return nil
}

// ListResponsiveNodes returns, for each committee, the indexes of the replicas that currently
// serve this client.
func (c *Client) ListResponsiveNodes() [][]int {
	replicas := make([][]int, len(c.committees))
	for index, committee := range c.committees {
		for _, node := range committee.GetVoters().Nodes {
			if node.IsResponsive() {
				replicas[index] = append(replicas[index], node.Index)
			}
		}
	}
	return replicas
}

// IsReady reports whether a quorum of every committee currently serves this client.
func (c *Client) IsReady() bool {
	for _, committee := range c.committees {
		if !committee.HasResponsiveQuorum() {
			return false
		}
	}
	return true
}

// WaitReady blocks until a quorum of every committee has served this client.
func (c *Client) WaitReady(ctx context.Context) error {
	for _, committee := range c.committees {
		if err := committee.WaitForQuorum(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) checkCommittee(committee int) error {
	if committee < 0 || committee >= len(c.committees) {
		return fmt.Errorf("committee %d does not exist; the cluster has %d", committee, len(c.committees))
	}
	return nil
}

func (c *Client) findCommittee(claimID string) *quorumclient.Committee {
	return c.committees[c.config.FindCommittee(claimID)]
}

func (c *Client) findSubmitter(claimID string) *submission.Submitter {
	return c.submitters[c.config.FindCommittee(claimID)]
}

// mapCommittees calls read for all committees concurrently, and returns the results by committee index.
func mapCommittees[Result any](c *Client, read func(*quorumclient.Committee) (Result, error)) ([]Result, error) {
	results := make([]Result, len(c.committees))
	var group errgroup.Group
	for index, committee := range c.committees {
		group.Go(func() (err error) {
			results[index], err = read(committee)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return results, nil
}

// guardGeneration returns a function that sets its argument to ErrLossAccepted if a committee has left its
// log generation since. Every call that returns a certificate defers it, because a record that was
// verified before a wait can be void after it.
func (c *Client) guardGeneration() func(*error) {
	sumVersions := func() (sum uint64) {
		for _, committee := range c.committees {
			sum += committee.GetLogVersion()
		}
		return sum
	}
	startSum := sumVersions()
	return func(err *error) {
		if sumVersions() != startSum {
			*err = ErrLossAccepted
		}
	}
}
