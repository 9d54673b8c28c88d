package gateway_test

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/signin"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

var (
	adjusterNodeCount = flag.Int("adjuster-nodes", 4, "size of the committee in the test with 2,500 adjusters: 4 or 13")
	workDuration      = flag.Duration("adjuster-work", 30*time.Second, "time within which each of the 2,500 adjusters resolves a claim")
)

// adjusterTeam sends each request to a random gateway, and repeats it after a 503 or a 429.
type adjusterTeam struct {
	t           *testing.T
	gatewayURLs []string
	secrets     []string
	httpClient  *http.Client

	mutex sync.Mutex
	// durations and repeatCount describe the requests since the previous runPhase.
	durations   map[string][]time.Duration
	repeatCount int
	holders     map[string]int
}

func (a *adjusterTeam) sendRequest(adjuster int, method, target, body string) (status int, content []byte) {
	for start := time.Now(); ; time.Sleep(time.Second) {
		request, _ := http.NewRequestWithContext(a.t.Context(), method, a.gatewayURLs[rand.IntN(len(a.gatewayURLs))]+target, strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+a.secrets[adjuster])
		response, err := a.httpClient.Do(request)
		if !assert.NoError(a.t, err) {
			return 0, nil
		}
		content, _ = io.ReadAll(response.Body)
		response.Body.Close()
		isRepeated := (response.StatusCode == http.StatusServiceUnavailable || response.StatusCode == http.StatusTooManyRequests) && time.Since(start) < time.Minute
		a.mutex.Lock()
		if name := path.Base(request.URL.Path); isRepeated {
			a.repeatCount++
		} else {
			a.durations[name] = append(a.durations[name], time.Since(start))
		}
		a.mutex.Unlock()
		if !isRepeated {
			return response.StatusCode, content
		}
	}
}

// leaseNext fails the test if another adjuster has ever had the item.
func (a *adjusterTeam) leaseNext(adjuster int) (claimID string) {
	status, content := a.sendRequest(adjuster, http.MethodPost, "/v1/queue/next", "")
	var item client.LeasedItem
	if assert.Equal(a.t, http.StatusOK, status, "%s", content) && assert.NoError(a.t, json.Unmarshal(content, &item)) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		previous, isTaken := a.holders[item.ClaimID]
		assert.False(a.t, isTaken, "adjusters %d and %d both got %s", previous, adjuster, item.ClaimID)
		a.holders[item.ClaimID] = adjuster
	}
	return item.ClaimID
}

func (a *adjusterTeam) readPaths(adjuster int, targets ...string) {
	for _, target := range targets {
		status, content := a.sendRequest(adjuster, http.MethodGet, target, "")
		assert.Equal(a.t, http.StatusOK, status, "%s: %.300s", target, content)
	}
}

// openClaim sends the requests of the console's page for a claim.
func (a *adjusterTeam) openClaim(adjuster int, claimID string) {
	a.readPaths(adjuster, "/v1/token", "/v1/claims/"+claimID+"/history", "/v1/claims/"+claimID+"/audit", "/v1/status", "/v1/policy")
}

// runPhase calls work for all adjusters at once, and logs the latencies.
func (a *adjusterTeam) runPhase(name string, work func(adjuster int)) {
	a.durations, a.repeatCount = map[string][]time.Duration{}, 0
	start := time.Now()
	var adjusters sync.WaitGroup
	for adjuster := range a.secrets {
		adjusters.Go(func() { work(adjuster) })
	}
	adjusters.Wait()
	a.t.Logf("%s: %v, %d repeated requests", name, time.Since(start).Round(time.Millisecond), a.repeatCount)
	for route, durations := range a.durations {
		slices.Sort(durations)
		a.t.Logf("  %s: %d requests, median %v, p99 %v", route, len(durations), durations[len(durations)/2].Round(time.Millisecond), durations[len(durations)*99/100].Round(time.Millisecond))
	}
	require.False(a.t, a.t.Failed())
}

func Test2500AdjustersOnTwoGatewaysNeverShareAClaim(t *testing.T) {
	selection.SkipUnlessSelected(t)
	const adjusterCount, spareCount = 2500, 100
	f := newFixture(t, testcluster.Options{NodeCount: *adjusterNodeCount})
	provider := startMockProvider(f)
	f.addToken("unused", deployment.ScopeRead)
	other := f.copyGateway()
	content, err := os.ReadFile(filepath.Join(f.Gateway.Directory, signin.ConfigFileName))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(other.Gateway.Directory, signin.ConfigFileName), content, 0o600))
	defer other.startServing(client.Options{})()
	team := &adjusterTeam{t: t, gatewayURLs: []string{f.GatewayURL, other.GatewayURL}, holders: map[string]int{},
		httpClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: adjusterCount}}}
	defer team.httpClient.CloseIdleConnections()
	for adjuster := range adjusterCount {
		team.secrets = append(team.secrets, provider.issueToken(tokenClaims{"email": fmt.Sprint(adjuster, "@example.com")}))
	}
	submitter, submissions := f.NewClient(), errgroup.Group{}
	submissions.SetLimit(200)
	for index := range 2*adjusterCount + spareCount {
		submissions.Go(func() error {
			_, err := submitter.Decide(client.WithSubmitOptions(t.Context(), client.SubmitOptions{IsBulk: true}), newClaim(fmt.Sprint("Q-", index), 1, splitNarrative))
			return err
		})
	}
	require.NoError(t, submissions.Wait())

	claimIDs := make([]string, adjusterCount)
	team.runPhase("all open the queue at once", func(adjuster int) { team.readPaths(adjuster, "/v1/queue?limit=50&progress=true&partial=true") })
	team.runPhase("all take a claim at once", func(adjuster int) { claimIDs[adjuster] = team.leaseNext(adjuster) })
	for nodeIndex := range (*adjusterNodeCount - 1) / 3 {
		f.StopNode(nodeIndex)
	}
	team.runPhase("with f nodes dead, all poll as the console does, resolve and open the next", func(adjuster int) {
		claimPath := "/v1/claims/" + claimIDs[adjuster]
		end := time.Now().Add(rand.N(*workDuration))
		for time.Sleep(rand.N(2 * time.Second)); time.Now().Before(end); time.Sleep(2 * time.Second) {
			_, content := team.sendRequest(adjuster, http.MethodGet, claimPath+"/progress", "")
			assert.Contains(t, string(content), fmt.Sprintf(`"leased_by":"oidc.%d@example.com"`, adjuster))
			team.readPaths(adjuster, "/v1/activity?health_only=true")
		}
		status, content := team.sendRequest(adjuster, http.MethodPost, claimPath+"/resolution", `{"expected_sequence": 1, "verdict": "deny", "reason_codes": ["EXCLUDED_PERIL"]}`)
		assert.Equal(t, http.StatusOK, status, "%s", content)
		team.openClaim(adjuster, team.leaseNext(adjuster))
	})
	require.Len(t, team.holders, 2*adjusterCount)
}
