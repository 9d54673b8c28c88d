package node_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/internal/transport"
)

// observedReplica records the signals that a node gives its replica.
type observedReplica struct {
	*replica.Replica
	wake func(replica.StageID)
	// signals holds the name of each signal that has arrived.
	signals sync.Map
	// While executorGate is locked, the executor waits inside its Advance, and so holds its lock.
	executorGate sync.Mutex
}

type observedStage struct {
	replica.Stage
	id    replica.StageID
	owner *observedReplica
}

// observeFirstNode is a testcluster.Options.ConfigureNode.
func (r *observedReplica) observeFirstNode(nodeIndex int, options *node.Options) {
	if nodeIndex == 0 {
		options.OpenReplica = func(config replica.Config, store kv.LoggedStore) (_ node.Replica, err error) {
			r.wake = config.Wake
			r.Replica, err = replica.Open(config, store, 0)
			return r, err
		}
	}
}

func (r *observedReplica) GetStages() [replica.StageCount]replica.Stage {
	stages := r.Replica.GetStages()
	for id, stage := range stages {
		stages[id] = observedStage{stage, replica.StageID(id), r}
	}
	return stages
}

func (r *observedReplica) SetHostState(state replica.HostState) {
	for field, value := range reflect.ValueOf(state).Fields() {
		if !value.IsZero() {
			r.signals.Store(field.Name, true)
		}
	}
	r.Replica.SetHostState(state)
}

func (s observedStage) SetConnected(peer int, connected bool) {
	s.owner.signals.Store(fmt.Sprintf("stage %d: peer %d connected: %v", s.id, peer, connected), true)
	s.Stage.SetConnected(peer, connected)
}

func (s observedStage) Advance(now time.Duration) (replica.Output, error) {
	s.owner.signals.Store(fmt.Sprintf("stage %d: advance", s.id), true)
	if gate := &s.owner.executorGate; s.id == replica.ExecutorStage {
		if !gate.TryLock() {
			s.owner.signals.Store("executor blocked", true)
			gate.Lock()
		}
		defer gate.Unlock()
	}
	output, err := s.Stage.Advance(now)
	for _, message := range output.Messages {
		if message.Peer == replica.Broadcast && message.Content.GetBlock() != nil {
			s.owner.signals.Store("proposal", true)
		}
	}
	return output, err
}

func (r *observedReplica) waitForSignal(t *testing.T, name string) {
	t.Helper()
	require.Eventually(t, func() bool {
		_, found := r.signals.Load(name)
		return found
	}, time.Minute, 5*time.Millisecond, "signal %q has not arrived", name)
}

// The endpoint of node 0 has a small quota and then fails. Its next reply finds no quorum of holders.
func TestEverySignalOfTheHostReachesTheReplica(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	var isFailing atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		time.Sleep(50 * time.Millisecond)
		if writer.Header().Set("Content-Type", "application/json"); isFailing.Load() {
			writer.WriteHeader(http.StatusInternalServerError)
		}
		fmt.Fprintf(writer, `{"choices":[{"finish_reason":"stop","message":{"content":%q}}]}`, `{"verdict":"deny","reason_codes":["EXCLUDED_PERIL"]}`)
	}))
	t.Cleanup(server.Close)
	path := filepath.Join(t.TempDir(), "model.json")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `{"version":1,"base_url":%q,"model":"m","prompt_version":"v1","requests_per_minute":60}`, server.URL), 0o600))
	observed := &observedReplica{}
	archiveURL := "file://" + t.TempDir()
	addArchive := func(config *cluster.Config) { config.Archives = []string{archiveURL} }
	c := testcluster.Start(t, testcluster.Options{Expiry: overloadTimeout, ConfigureCluster: addArchive, ConfigureNode: func(nodeIndex int, options *node.Options) {
		options.Hooks.MaxAdmissionWait = overloadTimeout
		if nodeIndex == 0 {
			var err error
			options.Model, err = model.OpenReloadable(path, false)
			require.NoError(t, err)
		}
		observed.observeFirstNode(nodeIndex, options)
	}})
	submitter := c.NewClient()
	submitClaim := func(index int) { _, _ = submitter.Decide(t.Context(), testcluster.NewClaim(index)) }
	for index := range 16 {
		go submitClaim(index)
	}
	observed.waitForSignal(t, "IsBehind")
	c.StopNode(3)
	isFailing.Store(true)
	go submitClaim(16)
	observed.waitForSignal(t, "IsModelUnavailable")
	c.StopNode(2)
	isFailing.Store(false)
	for field := range reflect.TypeFor[replica.HostState]().Fields() {
		// The tests of package eviction and TestHangOfTheEndpointReachesTheReplica cover the remaining fields.
		if field.Name != "VerifiedPrefix" && field.Name != "IsModelHanging" {
			observed.waitForSignal(t, field.Name)
		}
	}
	for id := range replica.StageCount {
		observed.waitForSignal(t, fmt.Sprintf("stage %d: peer 3 connected: true", id))
		observed.waitForSignal(t, fmt.Sprintf("stage %d: peer 3 connected: false", id))
	}

	// The server has no timer, so only a wakeup advances it.
	advance := fmt.Sprintf("stage %d: advance", replica.ServerStage)
	observed.signals.Delete(advance)
	observed.wake(replica.ServerStage)
	observed.waitForSignal(t, advance)
}

// switchableModel denies claims until isHanging is set, and then answers no call.
type switchableModel struct{ isHanging *atomic.Bool }

func (m switchableModel) Ask(ctx context.Context, _ model.Call) (model.Reply, error) {
	if m.isHanging.Load() {
		<-ctx.Done()
	}
	return model.Reply{Text: []byte(`{"verdict":"deny","reason_codes":["EXCLUDED_PERIL"]}`)}, ctx.Err()
}

func TestHangOfTheEndpointReachesTheReplica(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	var isHanging atomic.Bool
	observed := &observedReplica{}
	c := testcluster.Start(t, testcluster.Options{ConfigureNode: func(nodeIndex int, options *node.Options) {
		options.Model = switchableModel{new(atomic.Bool)}
		if nodeIndex == 0 {
			options.Model = switchableModel{&isHanging}
		}
		observed.observeFirstNode(nodeIndex, options)
	}})
	submitter := c.NewClient()
	for index := range 5 {
		_, err := submitter.Decide(t.Context(), testcluster.NewClaim(index))
		require.NoError(t, err)
	}
	isHanging.Store(true)
	go func() { _, _ = submitter.Decide(t.Context(), testcluster.NewClaim(5)) }()
	observed.waitForSignal(t, "IsModelHanging")
}

// deferringModel denies every claim, and answers the calls on deferredClaim only once released is closed.
type deferringModel struct {
	released                 chan struct{}
	callCount, canceledCount atomic.Int32
}

var deferredClaim = testcluster.NewClaim(1000)

func (m *deferringModel) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	if call.Claim.ID == deferredClaim.ID {
		m.callCount.Add(1)
		select {
		case <-m.released:
		case <-ctx.Done():
			m.canceledCount.Add(1)
			return model.Reply{}, ctx.Err()
		}
	}
	return model.Reply{Text: []byte(`{"verdict":"deny","reason_codes":["EXCLUDED_PERIL"]}`)}, nil
}

// startDeferringCluster returns once node 0 calls its model on deferredClaim. The models of all nodes share one channel released.
func startDeferringCluster(t *testing.T, configureFirstNode func(*node.Options)) (*testcluster.Cluster, *deferringModel) {
	first, archiveURL := &deferringModel{released: make(chan struct{})}, "file://"+t.TempDir()
	c := testcluster.Start(t, testcluster.Options{
		Expiry:           overloadTimeout,
		ConfigureCluster: func(config *cluster.Config) { config.Archives = []string{archiveURL} },
		ConfigureNode: func(nodeIndex int, options *node.Options) {
			if options.Model = (&deferringModel{released: first.released}); nodeIndex == 0 {
				options.Model = first
				configureFirstNode(options)
			}
		},
	})
	submitter := c.NewClient()
	go func() { _, _ = submitter.Decide(t.Context(), deferredClaim) }()
	require.Eventually(t, func() bool { return first.callCount.Load() > 0 }, overloadTimeout, 5*time.Millisecond)
	return c, first
}

func TestQueueOfShardsReachesTheCatchUpPacer(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	var observed atomic.Pointer[transport.MeshConfig]
	c, deferring := startDeferringCluster(t, func(options *node.Options) {
		options.Hooks.WrapMeshConfig = func(config transport.MeshConfig) transport.MeshConfig {
			observed.Store(&config)
			return config
		}
	})
	config := observed.Load()
	require.NotNil(t, config.HasSpareCapacity)
	require.True(t, config.HasSpareCapacity(), "no shard has been sent")
	require.False(t, config.IsCongested())
	c.StopNode(2)
	c.StopNode(3)
	close(deferring.released)
	require.Eventually(t, func() bool { return !config.HasSpareCapacity() }, overloadTimeout, 5*time.Millisecond)
}

// staleVoteReplica reports one stale late vote after isStale is set.
type staleVoteReplica struct {
	node.Replica
	isStale *atomic.Bool
}

func (r staleVoteReplica) HasLateVoteBefore(uint64) bool { return r.isStale.Swap(false) }

func TestRestartForAStaleVoteKeepsTheAnswerOfAnOpenCall(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	var (
		isStale          atomic.Bool
		incarnationCount atomic.Int32
	)
	c, deferring := startDeferringCluster(t, func(options *node.Options) {
		options.OpenReplica = func(config replica.Config, store kv.LoggedStore) (node.Replica, error) {
			incarnationCount.Add(1)
			opened, err := replica.Open(config, store, 0)
			return staleVoteReplica{opened, &isStale}, err
		}
	})
	// The claim then needs the ballot of node 0.
	c.StopNode(3)
	isStale.Store(true)
	require.Eventually(t, func() bool { return !isStale.Load() }, overloadTimeout, 5*time.Millisecond)
	// The call outlasts the 2 s for which a drain awaits votes.
	time.Sleep(3 * time.Second)
	require.EqualValues(t, 1, incarnationCount.Load())
	close(deferring.released)

	require.Eventually(t, func() bool { return incarnationCount.Load() == 2 }, overloadTimeout, 5*time.Millisecond)
	c.WaitUntilNodeReady(0)
	ctx, cancel := context.WithTimeout(t.Context(), overloadTimeout)
	defer cancel()
	result, err := c.NewClient().Decide(ctx, deferredClaim)
	require.NoError(t, err)
	require.True(t, result.Decision.IsCommit())
	require.Zero(t, deferring.canceledCount.Load())
	require.EqualValues(t, 1, deferring.callCount.Load())
}

func TestBlockedExecutorDelaysNeitherReadsNorOrdering(t *testing.T) {
	t.Parallel()
	observed := &observedReplica{}
	c := testcluster.Start(t, testcluster.Options{ConfigureNode: observed.observeFirstNode})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	result, err := c.NewClient().Decide(ctx, testcluster.NewClaim(0))
	require.NoError(t, err)
	service, recordIndex := dialFirstNode(t, c, c.Gateway.Key), result.Certificate.Index
	_, err = service.ReadLog(ctx, &wire.ReadLogRequest{FirstIndex: recordIndex})
	require.NoError(t, err)

	observed.executorGate.Lock()
	defer observed.executorGate.Unlock()
	observed.waitForSignal(t, "executor blocked")
	lookup, err := service.Lookup(ctx, &wire.LookupRequest{ClaimIds: []string{result.Decision.ClaimID}})
	require.NoError(t, err)
	require.Equal(t, recordIndex, lookup.States[0].GetLatestRecordIndex())
	_, err = service.GetAudit(ctx, &wire.AuditRequest{RecordIndex: recordIndex})
	require.NoError(t, err)
	_, err = service.ListQueue(ctx, &wire.QueueRequest{LogSize: recordIndex + 1})
	require.NoError(t, err)
	_, err = service.GetStatus(ctx, &wire.StatusRequest{})
	require.NoError(t, err)
	observed.signals.Delete("proposal")
	observed.waitForSignal(t, "proposal")
}
