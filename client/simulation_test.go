package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/voter"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

const (
	simulatedExpiry = 20 * time.Second
	peakRate        = 11.1
)

var secondClientKey = simkeys.DeriveKey("second client")

// simulationOptions describes a committee. Each zero value selects the default of the product.
type simulationOptions struct {
	// scenario is a scenario document, of which the models and their events apply.
	scenario string
	// wrapModel puts a provider in front of each simulated model.
	wrapModel func(askFunction) askFunction
	// roundInterval is the time of one round. A block is executed two rounds after it is proposed. Default 200 ms.
	roundInterval time.Duration
	// voteRate is the number of rationales that each node disperses in a second.
	voteRate     rate.Limit
	rulesVersion uint32
	// The models of the last deadCount replicas never run, and their nodes report no capacity.
	deadCount int
	// With areDeadReplicasHeard, those replicas are never absent, so they withhold their votes and reports.
	areDeadReplicasHeard bool
	// replicaCount replaces the flag -overload-replicas.
	replicaCount int
	// hasModelErrors keeps the errors of the scenario. Without them, every outcome but a semantic commit is the result of overload.
	hasModelErrors bool
	// With allowsLongWaits, claims may take over 30 s (journal/bugs/undeclared-limit-delays-claims.md).
	allowsLongWaits bool
	// With hasIdleChecks, each voter makes the health checks of a remote endpoint while it is idle.
	hasIdleChecks bool
	ledgerOptions ledger.Options
}

type askFunction func(context.Context, model.Call) (model.Reply, error)

// simulation runs production clients against the production ledger, and the production participant, voter
// and admission controller of each replica, on the virtual clock. Fixed rounds replace consensus,
// and a rate limit replaces dispersal. The seed determines the arrivals, the claims and the models.
type simulation struct {
	*fixture
	options   simulationOptions
	startTime time.Time
	replicas  []*simulatedReplica
	clients   [2]*Client
	random    *rand.Rand
	callCount atomic.Int64
	// isDispersalStalled stops the voting clock of every replica.
	isDispersalStalled atomic.Bool

	claimCount uint64
	claims     sync.WaitGroup
}

type simulatedReplica struct {
	*voter.Voter
	model.Configured
	ask         askFunction
	participant *voting.Participant
	// One dispersal at a time holds dispersalSlot, for dispersalNanoseconds.
	dispersalSlot        chan struct{}
	dispersalNanoseconds atomic.Int64
	dispersalCount       atomic.Int64
	// The committee's mutex guards items, which are those of the next block.
	items [][]byte
}

func (r *simulatedReplica) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	return r.ask(ctx, call)
}

// remoteModel implements model.Remote with settings that were loaded once.
type remoteModel struct{ *simulatedReplica }

func (remoteModel) RefreshSettings(*checker.Policy) (changeCount int, _ error) { return 1, nil }

func (remoteModel) GetBaseURL() string { return "" }

func (remoteModel) TakeRecheckCharge() model.Charge { return model.Charge{} }

func (r *simulatedReplica) Disperse(ctx context.Context, text []byte) (codec.Locator, error) {
	if r.dispersalNanoseconds.Load() > 0 {
		r.dispersalSlot <- struct{}{}
		r.dispersalCount.Add(1)
		delay.Sleep(ctx, time.Duration(r.dispersalNanoseconds.Load()))
		<-r.dispersalSlot
	}
	return codec.Locator{Digest: sha256.Sum256(text), Segment: 1}, ctx.Err()
}

// setVoteRate replaces simulationOptions.voteRate, also for the rationales that are queued.
func (s *simulation) setVoteRate(voteRate rate.Limit) {
	for _, replica := range s.replicas {
		replica.dispersalNanoseconds.Store(int64(rate.Limit(time.Second) / voteRate))
	}
}

func startSimulation(t *testing.T, options simulationOptions) *simulation {
	s := &simulation{options: options, startTime: time.Now(), random: rand.New(rand.NewPCG(*simulationSeed, 0))}
	parsed := mustGet(scenario.Parse([]byte(options.scenario)))
	s.fixture = newConfiguredFixture(t, 1, cmp.Or(options.replicaCount, *simulatedReplicaCount), options.ledgerOptions, func(config *cluster.Config) {
		if options.hasModelErrors {
			replicas := config.Committees[0].Replicas
			for index, replica := range parsed.ListReplicas() {
				replicas[index].Family, replicas[index].Temperature = replica.Family, replica.Temperature
			}
		}
		config.RulesVersion = cmp.Or(options.rulesVersion, config.RulesVersion)
		config.ClientKeys = append(config.ClientKeys, cluster.ClientKey{Name: "second", PublicKey: signing.GetPublicKey(secondClientKey)})
	})
	parsed.Seed, parsed.Models.RationaleBytes = *simulationSeed, 0
	if !options.hasModelErrors {
		parsed.Models.Defaults.Divergence, parsed.Models.Defaults.MalformedRate, parsed.Models.SharedDivergence = *simulatedDivergence, 0, 0
	}
	sampler := simmodel.NewSampler(parsed)
	for index, n := range s.nodes[:len(s.nodes)-options.deadCount] {
		replica := s.startReplica(t, index, sampler.NewModel(index, s.getTime), options)
		s.replicas = append(s.replicas, replica)
		behavior := interceptMethod("Submit", func(call scriptedCall) (any, error) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			replica.items = append(replica.items, wire.Encode(call.request.(*wire.Item)))
			return &wire.SubmitResponse{}, nil
		})
		behavior.getHeadroom = func(key ed25519.PublicKey) uint32 { return replica.GetAdmission().GetHeadroom(string(key)) }
		behavior.notificationInterval = 500 * time.Millisecond
		n.script.Store(&behavior)
	}
	for _, n := range s.nodes[len(s.replicas):] {
		n.stopServer()
	}
	s.setVoteRate(cmp.Or(options.voteRate, rate.Inf))
	var rounds sync.WaitGroup
	rounds.Go(func() { s.runRounds(t.Context(), cmp.Or(options.roundInterval, 200*time.Millisecond)) })
	t.Cleanup(rounds.Wait)
	time.Sleep(2 * time.Second)
	s.clients = [...]*Client{s.newClient(clientKey, Options{}), s.newClient(secondClientKey, Options{})}
	return s
}

func (s *simulation) getTime() time.Duration { return time.Since(s.startTime) }

func (s *simulation) startReplica(t *testing.T, index int, source model.Model, options simulationOptions) *simulatedReplica {
	r := &simulatedReplica{Configured: source.(model.Configured), dispersalSlot: make(chan struct{}, 1)}
	r.ask = func(ctx context.Context, call model.Call) (model.Reply, error) {
		s.callCount.Add(1)
		return source.Ask(ctx, call)
	}
	if options.wrapModel != nil {
		r.ask = options.wrapModel(r.ask)
	}
	r.participant = voting.NewParticipant(voting.Config{
		Self: index, Expiry: simulatedExpiry, QueueItem: func(item []byte) { r.items = append(r.items, item) },
		GetSilenceDuration: func(peer int) time.Duration {
			if peer < len(s.replicas) || options.areDeadReplicasHeard {
				return 0
			}
			return s.getTime()
		},
	}, s.ledger)
	var endpoint model.Model = r
	if options.hasIdleChecks {
		endpoint = remoteModel{r}
	}
	r.Voter = voter.New(voter.Config{
		Model: endpoint, Evaluator: voter.ModelEvaluator{Model: r}, Disperser: r, GetPolicy: checker.GetDefaultPolicy,
		Seed: uint64(index), Expiry: simulatedExpiry, Logger: slog.New(slog.DiscardHandler),
		Deliver: func(vote *wire.Vote) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			r.participant.AddVote(vote)
		},
	})
	t.Cleanup(r.Close)
	return r
}

func (s *simulation) runRounds(ctx context.Context, interval time.Duration) {
	proposed := make([][]block.Draft, 2)
	for delay.Sleep(ctx, interval) {
		s.mutex.Lock()
		effects := s.commitDraftsLocked(proposed[0])
		var drafts []block.Draft
		var requests []voting.Requests
		for index, r := range s.replicas {
			requests = append(requests, mustGet(r.participant.ApplyEffects(effects, true)))
			admission := r.UpdateAdmission(s.ledger, index)
			r.participant.AdvanceTimers(s.getTime(), voting.State{CanOrder: true, HostState: voting.HostState{
				AvailableCapacity:  &admission.Report,
				IsDispersalStalled: s.isDispersalStalled.Load(),
				IsModelUnavailable: admission.IsModelUnavailable(), IsModelHanging: admission.Model.IsHanging, IsBehind: admission.IsBehind,
			}})
			report, watermark := r.participant.BuildReport(true)
			drafts, r.items = append(drafts, block.Draft{Author: index, Items: append(r.items, report), Watermark: watermark}), nil
		}
		proposed, s.unvoted = append(proposed[1:], drafts), nil
		s.mutex.Unlock()
		for index, r := range s.replicas {
			r.ApplyRequests(requests[index])
		}
	}
}

// claimGroup collects the results of some claims. Its settings are isRetried and clientIndexes.
type claimGroup struct {
	// With isRetried, a refused claim is submitted again, as quorate submit does.
	isRetried bool
	// The claims take turns among clientIndexes. The default is both clients.
	clientIndexes []int

	mutex sync.Mutex
	// refusedCount counts the claims that were refused at least once, and weakCount those whose outcome is no semantic commit.
	claimCount, refusedCount, weakCount int
	// paidCount counts the semantic commits without a hold.
	paidCount int
	// waits holds the time from the accepted submission of each claim to its decision.
	waits            []time.Duration
	lastDecisionTime time.Duration
}

func (g *claimGroup) getWait(percentile int) time.Duration {
	if slices.Sort(g.waits); len(g.waits) == 0 {
		return 0
	}
	return g.waits[(len(g.waits)-1)*percentile/100]
}

func (g *claimGroup) String() string {
	return fmt.Sprintf("%d claims, %d refused, %d weak; wait p50 %.1f s, p99 %.1f s, max %.1f s; last decision at %.0f s", g.claimCount, g.refusedCount,
		g.weakCount, g.getWait(50).Seconds(), g.getWait(99).Seconds(), g.getWait(100).Seconds(), g.lastDecisionTime.Seconds())
}

// submitBurst starts claimCount claims at once, and does not wait for them.
func (s *simulation) submitBurst(group *claimGroup, claimCount int) {
	for range claimCount {
		subject, submitter := simmodel.GenerateClaim(*simulationSeed, s.claimCount, 1), s.clients[s.claimCount%2]
		if group.clientIndexes != nil {
			submitter = s.clients[group.clientIndexes[group.claimCount%len(group.clientIndexes)]]
		}
		s.claimCount++
		group.claimCount++
		retryDelay := time.Second + time.Duration(s.random.Int64N(int64(4*time.Second)))
		s.claims.Go(func() { s.decideInGroup(group, submitter, subject, retryDelay) })
	}
}

func (s *simulation) decideInGroup(group *claimGroup, submitter *Client, subject *claim.Claim, retryDelay time.Duration) {
	submitTime := s.getTime()
	result, err := submitter.Decide(s.t.Context(), subject)
	isRefused := errors.Is(err, ErrOverloaded)
	for group.isRetried && errors.Is(err, ErrOverloaded) {
		time.Sleep(retryDelay)
		submitTime = s.getTime()
		result, err = submitter.Decide(s.t.Context(), subject)
	}
	group.mutex.Lock()
	defer group.mutex.Unlock()
	if isRefused {
		group.refusedCount++
	}
	if errors.Is(err, ErrOverloaded) || !assert.NoError(s.t, err) {
		return
	}
	if result.Decision.Outcome != claim.SemanticCommit {
		group.weakCount++
	} else if result.Decision.Hold == "" {
		group.paidCount++
	}
	group.lastDecisionTime = s.getTime()
	group.waits = append(group.waits, group.lastDecisionTime-submitTime)
	if !s.options.allowsLongWaits {
		assert.Less(s.t, group.lastDecisionTime-submitTime, 30*time.Second)
	}
}

// submitLoad starts claims at random times, and returns after duration.
func (s *simulation) submitLoad(group *claimGroup, claimsPerSecond float64, duration time.Duration) {
	for endTime := s.getTime() + duration; s.getTime() < endTime; {
		s.submitBurst(group, 1)
		time.Sleep(time.Duration(s.random.ExpFloat64() / claimsPerSecond * float64(time.Second)))
	}
}

// waitForClaims returns once every claim is decided or refused, and logs groups. It checks that the
// ledger has admitted no claim whose client was told of a refusal.
func (s *simulation) waitForClaims(groups ...*claimGroup) {
	s.claims.Wait()
	decidedCount := 0
	for _, group := range groups {
		decidedCount += len(group.waits)
		s.t.Log(group)
	}
	s.t.Logf("%.2f calls of each replica for each decision", float64(s.callCount.Load())/float64(decidedCount*len(s.replicas)))
	assert.Len(s.t, s.listAdmittedIDs(), decidedCount)
}
