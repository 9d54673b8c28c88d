package client

import (
	"cmp"
	"context"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simmodel"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

const fraudDenial = `{"rationale":"The invoice is forged.","verdict":"deny","payout":0,"reason_codes":["SUSPECTED_FRAUD"]}`

// disputedLoad describes a load on 13 replicas, of which the last four deny the disputed claims and the others approve them.
type disputedLoad struct {
	// slotCount is the size of each endpoint. dissenterSlotCount replaces it for the four dissenters, unless it is 0.
	slotCount, dissenterSlotCount int
	// With isRejecting, a full endpoint answers 429. Otherwise it queues the call.
	isRejecting bool
	// settings holds members of the model settings.
	settings string
	// denialLatency replaces the median latency of 2 s for a denial, unless it is 0. No call takes over 8 s.
	denialLatency time.Duration
	// The load is a burst of burstCount claims, and then claimsPerSecond for duration.
	burstCount      int
	claimsPerSecond float64
	duration        time.Duration
}

func (l disputedLoad) newEndpoint(index int, disputedIDs *sync.Map, ask askFunction) askFunction {
	isDissenter, slots := index >= 9, semaphore.NewWeighted(int64(l.slotCount))
	if isDissenter {
		slots = semaphore.NewWeighted(int64(cmp.Or(l.dissenterSlotCount, l.slotCount)))
	}
	return func(ctx context.Context, call model.Call) (model.Reply, error) {
		if !slots.TryAcquire(1) {
			if l.isRejecting {
				return model.Reply{}, errRateLimited
			}
			if err := slots.Acquire(ctx, 1); err != nil {
				return model.Reply{}, err
			}
		}
		defer slots.Release(1)
		_, isDisputed := disputedIDs.Load(call.Claim.ID)
		isDenial, latency, idHash := isDissenter && isDisputed, 2*time.Second, fnv.New64()
		if isDenial {
			latency = cmp.Or(l.denialLatency, latency)
		}
		idHash.Write([]byte(call.Claim.ID))
		factor := math.Exp(0.3 * rand.New(rand.NewPCG(idHash.Sum64(), uint64(index<<8))).NormFloat64())
		if !delay.Sleep(ctx, min(8*time.Second, time.Duration(factor*float64(latency)))) {
			return model.Reply{}, ctx.Err()
		}
		reply, err := ask(ctx, call)
		if isDenial && err == nil {
			reply.Text = []byte(fraudDenial)
		}
		return reply, err
	}
}

// runLoad returns the results of the undisputed and of the disputed claims. Every fourth claim is disputed, if the models would otherwise approve it.
func (l disputedLoad) runLoad(t *testing.T) (undisputed, disputed *claimGroup) {
	document := "models: {settings: {" + l.settings + "}, defaults: {latency: {min: 1ms, median: 1ms, p99: 1ms, max: 1ms}}}"
	parsed := mustGet(scenario.Parse([]byte(document)))
	parsed.Seed = *simulationSeed
	sampler, index := simmodel.NewSampler(parsed), -1
	var disputedIDs sync.Map
	s := startSimulation(t, simulationOptions{scenario: document, replicaCount: 13, allowsLongWaits: l.settings == "", wrapModel: func(ask askFunction) askFunction {
		index++
		return l.newEndpoint(index, &disputedIDs, ask)
	}})
	undisputed, disputed = &claimGroup{}, &claimGroup{}
	submitClaim := func() {
		next, group := simmodel.GenerateClaim(*simulationSeed, s.claimCount, 1), undisputed
		if (s.claimCount+1)%4 == 0 && sampler.GetReference(new(next.GetFacts())).Verdict == claim.Approve {
			disputedIDs.Store(next.ID, true)
			group = disputed
		}
		s.submitBurst(group, 1)
	}
	for range l.burstCount {
		submitClaim()
	}
	for endTime := s.getTime() + l.duration; s.getTime() < endTime; {
		submitClaim()
		time.Sleep(time.Duration(s.random.ExpFloat64() / l.claimsPerSecond * float64(time.Second)))
	}
	s.waitForClaims(undisputed, disputed)
	return undisputed, disputed
}

// At 20 claims a second, endpoints of 16 slots are overloaded. Those of the dissenters serve half to three quarters as many calls as the others.
func TestOverloadOfSmallEndpointsPaysNoDisputedClaim(t *testing.T) {
	selection.SkipUnlessSelected(t)
	for name, load := range map[string]disputedLoad{
		"slow denials, queue":           {denialLatency: 6 * time.Second},
		"slow denials, 429":             {denialLatency: 6 * time.Second, isRejecting: true},
		"slow denials, max_concurrency": {denialLatency: 6 * time.Second, settings: "max_concurrency: 16"},
		"12 slots, queue":               {dissenterSlotCount: 12},
		"8 slots, 429":                  {dissenterSlotCount: 8, isRejecting: true},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				load.slotCount, load.claimsPerSecond, load.duration = 16, 20, time.Minute
				_, disputed := load.runLoad(t)
				require.Greater(t, len(disputed.waits), 30)
				require.Zero(t, disputed.paidCount)
			})
		})
	}
}

// Replicas with one slot stand for Byzantine ones, which can also report no capacity and withhold their votes.
func TestFourReplicasWithoutCapacityRefuseNeitherThePeakLoadNorABurst(t *testing.T) {
	selection.SkipUnlessSelected(t)
	for name, load := range map[string]disputedLoad{
		"peak load, 429":             {slotCount: 32, isRejecting: true, claimsPerSecond: peakRate, duration: time.Minute},
		"peak load, max_concurrency": {slotCount: 32, settings: "max_concurrency: 32", claimsPerSecond: peakRate, duration: time.Minute},
		"burst, max_concurrency":     {slotCount: 800, settings: "max_concurrency: 800", burstCount: burstCount},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				load.dissenterSlotCount = 1
				undisputed, disputed := load.runLoad(t)
				require.Zero(t, undisputed.refusedCount+disputed.refusedCount)
			})
		})
	}
}

func TestFourReplicasWithoutCapacityDoNotStopAdmissionsInAnOverload(t *testing.T) {
	selection.SkipUnlessSelected(t)
	runInVirtualTime(t, func(t *testing.T) {
		// The other endpoints serve 7.4 calls a second.
		load := disputedLoad{slotCount: 16, dissenterSlotCount: 1, settings: "max_concurrency: 16", claimsPerSecond: 20, duration: time.Minute}
		undisputed, disputed := load.runLoad(t)
		require.Greater(t, len(undisputed.waits)+len(disputed.waits), 2*60)
	})
}

func TestDissentOfSmallEndpointsBesideLargeOnesPreventsACommit(t *testing.T) {
	selection.SkipUnlessSelected(t)
	runInVirtualTime(t, func(t *testing.T) {
		_, disputed := disputedLoad{slotCount: 1000, dissenterSlotCount: 8, claimsPerSecond: peakRate, duration: 40 * time.Second}.runLoad(t)
		require.Zero(t, disputed.paidCount)
	})
}
