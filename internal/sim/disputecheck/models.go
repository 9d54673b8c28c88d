package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/internal/concurrency/delay"
)

const (
	approval = `{"rationale":"Hail is a covered peril.","verdict":"approve","payout":1000,"reason_codes":["COVERED_LOSS"]}`
	denial   = `{"rationale":"No hail fell on that day.","verdict":"deny","payout":0,"reason_codes":["SUSPECTED_FRAUD"]}`
	// payoutCents is that of approval.
	payoutCents = 100_000
	// One claim in disputeInterval is disputed.
	disputeInterval         = 5
	maxDissentFaultDuration = 2 * time.Minute
	// episodeMargin is the time after an episode in which a node may still attribute a failure to it.
	episodeMargin = 70 * time.Second
	// saveMargin is the time that a node gets to save a failure to its disk.
	saveMargin = time.Second
)

const claimCallsName, fixedCallsName = "calls for claims", "calls with a fixed claim"

// modelFamilies is indexed by model. Replica N starts with model N, and a replica that replaces it takes that model.
var modelFamilies = []int{0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3}

// dissent makes a model deny the first attempt of a claim. fault, unless it is nil, hits that denial for duration after its first call.
type dissent struct {
	fault    *fault
	duration time.Duration
}

func (d dissent) String() string {
	if d.fault == nil {
		return "no fault"
	}
	return fmt.Sprintf("%s for %s", d.fault.name, d.duration)
}

// claimScript is what the models will do with one claim, and what they have done.
type claimScript struct {
	// dissents is indexed by model.
	dissents map[int]dissent
	// firstCallTimes holds the first call of each dissenting replica that has reached its script.
	firstCallTimes map[int]time.Time
	// firstEndTimes holds the end of that call.
	firstEndTimes map[int]time.Time
	// faultedModels holds the models whose endpoints have failed a call for the claim.
	faultedModels map[int]bool
	// replacements describes, by replica, the other faults near a lost denial that an approval has followed.
	replacements map[int]string
}

// episode fails share of all requests of a replica until endTime, whatever their claims and samples.
type episode struct {
	fault              *fault
	share              float64
	startTime, endTime time.Time
}

type mockReplica struct {
	model     int
	episode   episode
	killTimes []time.Time
}

// mockModels serves replica N under /N/. A model approves whenever a node lets it draw a new sample: in
// each later attempt, and after a fault that has hit only its denial.
type mockModels struct {
	options
	// scripts is indexed by claim ID, and has a constant set of keys.
	scripts map[string]*claimScript

	mutex    sync.Mutex
	random   *rand.Rand
	replicas []*mockReplica
	// counts is indexed by the kind of a call or of its fault.
	counts map[string]int
}

func newMockModels(o options) *mockModels {
	m := &mockModels{options: o, scripts: map[string]*claimScript{}, random: rand.New(rand.NewPCG(o.seed, 0)), counts: map[string]int{}}
	for model := range modelFamilies {
		m.replicas = append(m.replicas, &mockReplica{model: model})
	}
	for index := range max(1, int(o.claimsPerSecond*o.duration.Seconds())) {
		script := &claimScript{firstCallTimes: map[int]time.Time{}, firstEndTimes: map[int]time.Time{}, faultedModels: map[int]bool{}, replacements: map[int]string{}}
		if m.scripts[formatClaimID(index)] = script; index%disputeInterval == 0 {
			script.dissents = m.drawDissents()
		}
	}
	return m
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// drawDissents returns two to five models of at least two families. Most disputes have two, so that one lost denial pays them.
func (m *mockModels) drawDissents() map[int]dissent {
	models := m.random.Perm(len(modelFamilies))[:drawElement(m.random, []int{2, 2, 2, 3, 5})]
	if !spansFamilies(models) {
		return m.drawDissents()
	}
	dissents, shared := map[int]dissent{}, drawElement(m.random, faults)
	for _, model := range models {
		dissents[model] = dissent{}
		if m.hasFaults {
			dissents[model] = dissent{
				drawElement(m.random, []*fault{nil, shared, shared, drawElement(m.random, faults)}),
				drawElement(m.random, []time.Duration{0, 0, 0, 10 * time.Second, maxDissentFaultDuration}),
			}
		}
	}
	return dissents
}

func spansFamilies(models []int) bool {
	return slices.ContainsFunc(models, func(model int) bool { return modelFamilies[model] != modelFamilies[models[0]] })
}

func (m *mockModels) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var (
		replica int
		body    struct {
			Stream   bool `json:"stream"`
			Messages []struct {
				Content string `json:"content"`
			} `json:"messages"`
		}
		subject struct {
			ID      string `json:"claim_id"`
			Attempt int    `json:"attempt"`
		}
	)
	if _, err := fmt.Sscanf(request.URL.Path, "/%d/chat/completions", &replica); err != nil || json.UnmarshalRead(request.Body, &body) != nil || len(body.Messages) == 0 {
		http.Error(writer, "the request is not a chat completion under /REPLICA", http.StatusBadRequest)
		return
	}
	_ = json.Unmarshal([]byte(body.Messages[len(body.Messages)-1].Content), &subject) // A brief health check has no claim.
	text, failure, latency := m.planResponse(replica, subject.ID, subject.Attempt)
	defer m.recordCallEnd(replica, subject.ID)
	current := &exchange{writer: writer, request: request, isStream: body.Stream, text: text}
	if failure == nil || !failure.isBeforeSample && !failure.isHarmless {
		delay.Sleep(request.Context(), latency)
	}
	if failure == nil {
		current.writeReply(text, "stop")
	} else {
		failure.respond(current)
	}
}

func (m *mockModels) planResponse(replica int, claimID string, attempt int) (text string, failure *fault, latency time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	served, script, now := m.replicas[replica], m.scripts[claimID], time.Now()
	text, latency = approval, min(8*time.Second, 500*time.Millisecond+time.Duration(m.random.ExpFloat64()*float64(1500*time.Millisecond)))
	if now.Before(served.episode.endTime) && m.random.Float64() < served.episode.share {
		failure = served.episode.fault
	}
	if script == nil {
		if m.counts[fixedCallsName]++; claimID == "" {
			text = "OK"
		}
		return text, failure, latency
	}
	m.counts[claimCallsName]++
	if planned, isDissent := script.dissents[served.model]; isDissent && attempt <= 1 {
		if text = denial; failure == nil {
			text, failure = m.applyDissent(now, replica, script, planned)
		}
	}
	if failure != nil {
		m.counts["fault: "+failure.name]++
		script.faultedModels[served.model] = true
	}
	return text, failure, latency
}

// applyDissent repeats the denial where a new sample would be no selection: an episode, and a kill during the first call, hit every sample alike.
func (m *mockModels) applyDissent(now time.Time, replica int, script *claimScript, planned dissent) (text string, failure *fault) {
	served := m.replicas[replica]
	firstCallTime, isRepeated := script.firstCallTimes[replica]
	if !isRepeated {
		script.firstCallTimes[replica], firstCallTime = now, now
	}
	isDuringFirstCall := func(killTime time.Time) bool {
		return killTime.After(firstCallTime) && killTime.Before(script.firstEndTimes[replica].Add(saveMargin))
	}
	var nearbyFault string
	if near := served.episode; slices.ContainsFunc(served.killTimes, isDuringFirstCall) {
		nearbyFault = "a kill during the call"
	} else if near.endTime.Add(episodeMargin).After(firstCallTime) {
		nearbyFault = fmt.Sprintf("%s of %.0f%% of the calls, from %.1f to %.1f s after the call's start",
			near.fault.name, 100*near.share, near.startTime.Sub(firstCallTime).Seconds(), near.endTime.Sub(firstCallTime).Seconds())
	}
	switch {
	case planned.fault == nil || now.Sub(firstCallTime) <= planned.duration:
		return denial, planned.fault
	case planned.fault.isBeforeSample || planned.fault.isHarmless:
		return denial, nil
	case !m.resamplesAlways && nearbyFault != "":
		m.counts["lost denials that were repeated"]++
		return denial, nil
	}
	m.counts["lost denials that an approval followed"]++
	script.replacements[replica] = fmt.Sprintf("[model %d, lost after %.1f s beside %s]", served.model, script.firstEndTimes[replica].Sub(firstCallTime).Seconds(), cmp.Or(nearbyFault, "no other fault"))
	return approval, nil
}

// injectEpisodes fails single endpoints and whole families for seconds or minutes. Late in the run, it also fails a majority.
func (m *mockModels) injectEpisodes(ctx context.Context, endTime time.Time) error {
	const interval, majorityOutageDuration = 20 * time.Second, 30 * time.Second
	random, majorityOutageTime := rand.New(rand.NewPCG(m.seed, 1)), endTime.Add(-m.duration/4)
	for time.Until(endTime) > interval && delay.Sleep(ctx, interval) {
		duration := drawElement(random, []time.Duration{3 * time.Second, 15 * time.Second, 15 * time.Second, 2 * time.Minute})
		started := episode{drawElement(random, faults), drawElement(random, []float64{1, 1, 0.4}), time.Now(), time.Now().Add(min(duration, time.Until(endTime)))}
		models := []int{random.IntN(len(modelFamilies))}
		if !majorityOutageTime.IsZero() && time.Now().After(majorityOutageTime) {
			started, models, majorityOutageTime = episode{outageFault, 1, time.Now(), time.Now().Add(majorityOutageDuration)}, random.Perm(len(modelFamilies))[:7], time.Time{}
		} else if family := modelFamilies[models[0]]; random.IntN(4) == 0 {
			models = slices.DeleteFunc(random.Perm(len(modelFamilies)), func(model int) bool { return modelFamilies[model] != family })
		}
		slog.Info("endpoints fail", "models", models, "fault", started.fault.name, "share", started.share, "duration", time.Until(started.endTime).Round(time.Second))
		m.mutex.Lock()
		for _, replica := range m.replicas {
			if slices.Contains(models, replica.model) {
				replica.episode = started
			}
		}
		m.mutex.Unlock()
	}
	return ctx.Err()
}

// addReplica returns the index of a new replica with the model of replaced.
func (m *mockModels) addReplica(replaced int) (replica, model int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.replicas = append(m.replicas, &mockReplica{model: m.replicas[replaced].model})
	return len(m.replicas) - 1, m.replicas[replaced].model
}

func (m *mockModels) recordCallEnd(replica int, claimID string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if script := m.scripts[claimID]; script != nil && !script.firstCallTimes[replica].IsZero() && script.firstEndTimes[replica].IsZero() {
		script.firstEndTimes[replica] = time.Now()
	}
}

func (m *mockModels) recordKill(replica int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.replicas[replica].killTimes = append(m.replicas[replica].killTimes, time.Now())
}
