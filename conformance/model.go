package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// modelServer is a mock chat-completions endpoint. A simulated cluster owes nothing, so checking
// payments needs a cluster that is configured with model endpoints. The requested model is the family.
type modelServer struct {
	rationaleBytes uint
	// Each rationale is a range of corpus, because generating one costs as much CPU as a node spends on it.
	corpus []byte
	// callCounts holds an *atomic.Uint64 for each claim, family and temperature.
	callCounts    sync.Map
	faults        providerFaults
	inFlightCount atomic.Int64
}

// corpusBytes is so large that the rationales which a node compresses together rarely overlap.
const corpusBytes = 16 << 20

func generateWords(byteCount uint) []byte {
	var text []byte
	for words := rand.NewZipf(rand.New(rand.NewPCG(1, 0)), 1.2, 4, 5000); uint(len(text)) < byteCount; {
		text = append(strconv.AppendUint(text, words.Uint64()*2654435761%60466176, 36), ' ')
	}
	return text
}

func runModel(arguments []string) error {
	flags := flag.NewFlagSet("model", flag.ExitOnError)
	address := flags.String("listen", "127.0.0.1:8490", "listen `address`")
	rationaleBytes := flags.Uint("rationale-bytes", 20000, "size of a rationale")
	handler := &modelServer{}
	handler.faults.defineFlags(flags)
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	// The corpus takes seconds on busy cores. Refusing connections meanwhile would make a restart an undeclared outage.
	listener, err := net.Listen("tcp", *address)
	if err != nil {
		return err
	}
	handler.rationaleBytes, handler.corpus = *rationaleBytes, generateWords(corpusBytes+*rationaleBytes)
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
	return server.Serve(listener)
}

// drawAnswer returns the reference answer to c, or a divergent one if random is not nil.
func drawAnswer(c *claim, random *rand.Rand) answer {
	switch {
	case random != nil && (random.IntN(10) < 3 || !c.isInsideCoveragePeriod() || c.computeMaxPayout() <= 0):
		return answer{"deny", 0, []string{"SUSPECTED_FRAUD"}}
	case !c.isInsideCoveragePeriod():
		return answer{"deny", 0, []string{"OUTSIDE_COVERAGE_PERIOD"}}
	case c.computeMaxPayout() <= 0:
		return answer{"deny", 0, []string{"BELOW_DEDUCTIBLE"}}
	case random != nil:
		return answer{"approve", 1 + c.computeMaxPayout()*(60+random.Int64N(35))/100, []string{"COVERED_LOSS"}}
	}
	return answer{"approve", c.computeMaxPayout(), []string{"COVERED_LOSS"}}
}

func newKeyedRandom(keys ...any) *rand.Rand {
	return rand.New(rand.NewChaCha8(hashParts(fmt.Appendln(nil, keys...))))
}

// drawReply returns an answer and a log-normal latency of 0.5 to 8 s. A call errs if a standard normal
// score exceeds errorThreshold. The claim's difficulty has 75% of that score's variance and the family 19%,
// so models err together on hard claims, which also take longer. Another 0.8% of the calls err independently.
func drawReply(c *claim, family string, callRandom *rand.Rand) (drawn answer, latencySeconds float64) {
	const errorThreshold = 1.76 // 3.9% of the calls
	claimRandom, familyRandom := newKeyedRandom(c.ID), newKeyedRandom(c.ID, family)
	difficulty := claimRandom.NormFloat64()
	latencyScore := 0.23*difficulty + 0.35*claimRandom.NormFloat64() + 0.91*callRandom.NormFloat64()
	var divergence *rand.Rand
	if 0.87*difficulty+0.44*familyRandom.NormFloat64()+0.23*callRandom.NormFloat64() > errorThreshold {
		// Half of the families that err on a claim give the same wrong answer.
		divergence = []*rand.Rand{claimRandom, familyRandom}[familyRandom.IntN(2)]
	} else if callRandom.Float64() < 0.008 {
		divergence = callRandom
	}
	return drawAnswer(c, divergence), min(8, max(0.5, 2*math.Exp(0.6*latencyScore)))
}

// drawLie returns the wrong answer that several families can share in drawReply, so that liars join it.
func drawLie(c *claim) answer {
	claimRandom := newKeyedRandom(c.ID)
	claimRandom.NormFloat64()
	claimRandom.NormFloat64()
	return drawAnswer(c, claimRandom)
}

// ServeHTTP answers one call. Every draw repeats on a restarted server.
func (m *modelServer) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	var body struct {
		Model       string
		Temperature float64
		Messages    []struct{ Content string }
	}
	var c claim
	if json.NewDecoder(request.Body).Decode(&body) != nil || len(body.Messages) == 0 {
		http.Error(response, "the request has no messages", http.StatusBadRequest)
		return
	}
	if text := body.Messages[len(body.Messages)-1].Content; json.Unmarshal([]byte(text), &c) != nil {
		// A node measures the context with a text whose markers the model must repeat.
		fmt.Fprintf(response, `{"choices":[{"finish_reason":"stop","message":{"content":%q}}]}`, text)
		return
	}
	key := hashParts(fmt.Appendln(nil, c.ID, body.Model, body.Temperature))
	callCount, _ := m.callCounts.LoadOrStore(key, new(atomic.Uint64))
	random := rand.New(rand.NewChaCha8(hashParts(key[:], encodeUint64(callCount.(*atomic.Uint64).Add(1)))))
	defer m.inFlightCount.Add(-1)
	if float64(m.inFlightCount.Add(1)) > m.faults.slotCount.getCurrent(math.Inf(1)) ||
		newKeyedRandom("refusal", c.ID, body.Model).Float64() < m.faults.refusedShare.getCurrent(0) {
		http.Error(response, "rate limit exceeded", http.StatusTooManyRequests)
		return
	}
	if random.Float64() < m.faults.failedShare.getCurrent(0) {
		http.Error(response, "the model is unavailable", http.StatusServiceUnavailable)
		return
	}
	if strings.HasPrefix(c.ID, claimIDPrefix) && newKeyedRandom("garbling", c.ID).Float64() < m.faults.garbledShare.getCurrent(0) {
		fmt.Fprint(response, `{"choices":[{"finish_reason":"stop","message":{"content":"I cannot assess this claim."}}]}`)
		return
	}
	drawn, latencySeconds := drawReply(&c, body.Model, random)
	if newKeyedRandom("lie", c.ID).Float64() < m.faults.lieShare.getCurrent(0) {
		drawn, latencySeconds = drawLie(&c), 0
	}
	select {
	case <-request.Context().Done():
		return
	case <-time.After(time.Duration(latencySeconds * m.faults.latencyFactor.getCurrent(1) * float64(time.Second))):
	}
	response.Header().Set("Content-Type", "application/json")
	fmt.Fprintf(response, `{"choices":[{"finish_reason":"stop","message":{"role":"assistant","content":`+
		`"{\"rationale\":\"%s\",\"verdict\":\"%s\",\"payout\":%d.%02d,\"reason_codes\":[\"%s\"]}"}}]}`,
		m.corpus[random.IntN(corpusBytes):][:m.rationaleBytes], drawn.Verdict, drawn.PayoutCents/100, drawn.PayoutCents%100, drawn.ReasonCodes[0])
}
