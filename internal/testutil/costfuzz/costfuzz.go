// Package costfuzz searches for the messages that cost a receiver most. Go's fuzzer keeps an input only if it
// covers new code, so it neither grows inputs to megabytes nor climbs toward a higher cost.
package costfuzz

import (
	"flag"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/costly"
)

var searchDuration = flag.Duration("costfuzz", 0, "search this long for the costliest messages of each type, and rewrite their corpus")

const (
	allocatedBytesPerByte, allocatedBaseBytes = 20, 1 << 20
	maxSharedDuration                         = 10 * time.Millisecond
	// messageBaseBytes stands for what the transport charges for any message.
	messageBaseBytes = 20 << 10
	// Noise only adds to a cost, so a new maximum is the least of repetitionCount measurements.
	repetitionCount = 5
)

// Receiver prepares, unmeasured, the processing of one encoded message.
type Receiver func(encoded []byte) Processing

// Processing is the work of a receiver.
type Processing struct {
	// ByteCount is the size of the input, if it is not that of the message.
	ByteCount int
	// RunPrivately is the part on the sender's goroutine, and RunShared the part that delays other senders. Either may be nil.
	RunPrivately, RunShared func()
}

type measurement struct {
	byteCount                int
	allocatedBytes           uint64
	duration, sharedDuration time.Duration
}

func (m measurement) getAllocationShare() float64 {
	return float64(m.allocatedBytes) / float64(allocatedBytesPerByte*m.byteCount+allocatedBaseBytes)
}

var objectives = map[string]func(measurement) float64{
	"allocation":    measurement.getAllocationShare,
	"shared time":   func(m measurement) float64 { return m.sharedDuration.Truncate(100 * time.Microsecond).Seconds() },
	"time per byte": func(m measurement) float64 { return float64(m.duration) / float64(m.byteCount+messageBaseBytes) },
}

func (receive Receiver) measureOnce(encoded []byte) measurement {
	processing := receive(encoded)
	measureTime := func(run func()) time.Duration {
		if run == nil {
			return 0
		}
		start := time.Now()
		run()
		return time.Since(start)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	privateDuration, sharedDuration := measureTime(processing.RunPrivately), measureTime(processing.RunShared)
	runtime.ReadMemStats(&after)
	return measurement{max(len(encoded), processing.ByteCount), after.TotalAlloc - before.TotalAlloc, privateDuration + sharedDuration, sharedDuration}
}

// measureCost repeats its measurement while needsRepetition holds.
func (receive Receiver) measureCost(encoded []byte, needsRepetition func(measurement) bool) measurement {
	least := receive.measureOnce(encoded)
	for count := 1; count < repetitionCount && needsRepetition(least); count++ {
		next := receive.measureOnce(encoded)
		least = measurement{least.byteCount, min(least.allocatedBytes, next.allocatedBytes), min(least.duration, next.duration), min(least.sharedDuration, next.sharedDuration)}
	}
	return least
}

// CheckCorpus fails if a message of the corpus makes receive allocate too much. It measures the whole process, so
// t must not be parallel. With -costfuzz it first searches for costlier messages, and then also checks their time.
func CheckCorpus(t *testing.T, message wire.Message, receive Receiver) {
	descriptor := message.ProtoReflect().Descriptor()
	t.Run(string(descriptor.Name()), func(t *testing.T) {
		entries, isSearching := costly.ReadCorpus(descriptor), *searchDuration > 0
		if isSearching {
			entries = searchMessages(t, descriptor, receive, entries)
			writeCorpus(t, descriptor, entries)
		}
		require.NotEmpty(t, entries, "the type has no corpus; run this test with -costfuzz 1m")
		for _, entry := range entries {
			cost := receive.measureCost(costly.Encode(entry.Fields, descriptor), func(m measurement) bool { return isSearching || m.getAllocationShare() > 1 })
			t.Logf("%s: %d bytes allocate %d (%.2f of the limit), and take %v, of which %v shared",
				entry.Objective, cost.byteCount, cost.allocatedBytes, cost.getAllocationShare(), cost.duration, cost.sharedDuration)
			assert.LessOrEqual(t, cost.getAllocationShare(), 1.0, entry.Objective)
			if isSearching {
				assert.LessOrEqual(t, cost.sharedDuration, maxSharedDuration, entry.Objective)
			}
		}
	})
}

type scoredInput struct {
	fields []costly.Field
	score  float64
}

// searchMessages mutates the best message for each objective, and for each kind of a type that is a oneof.
func searchMessages(t *testing.T, descriptor protoreflect.MessageDescriptor, receive Receiver, seeds []costly.Entry) (entries []costly.Entry) {
	bestInputs := map[string]scoredInput{}
	evaluateFields := func(fields []costly.Field) {
		kind := ""
		if descriptor.Oneofs().ByName("kind") != nil && len(fields) > 0 {
			kind, fields = fields[0].Name+" ", fields[:1]
		}
		// The margin keeps noise from replacing a message with a longer one of equal cost.
		listImproved := func(cost measurement) []string {
			return slices.DeleteFunc(slices.Collect(maps.Keys(objectives)), func(name string) bool { return objectives[name](cost) <= 1.02*bestInputs[kind+name].score })
		}
		cost := receive.measureCost(costly.Encode(fields, descriptor), func(m measurement) bool { return len(listImproved(m)) > 0 })
		for _, name := range listImproved(cost) {
			bestInputs[kind+name] = scoredInput{fields, objectives[name](cost)}
		}
	}
	for _, seed := range append(seeds, costly.Entry{}) {
		evaluateFields(seed.Fields)
	}
	random, inputCount := rand.New(rand.NewPCG(rand.Uint64(), 0)), 0
	for start := time.Now(); time.Since(start) < *searchDuration; inputCount++ {
		parents := append(slices.Collect(maps.Values(bestInputs)), scoredInput{})
		fields := parents[random.IntN(len(parents))].fields
		for range 1 + random.IntN(6) {
			fields = costly.Mutate(random, fields, descriptor)
		}
		evaluateFields(fields)
	}
	t.Logf("measured %d inputs", inputCount)
	for _, name := range slices.Sorted(maps.Keys(bestInputs)) {
		entries = append(entries, costly.Entry{Objective: name, Fields: bestInputs[name].fields})
	}
	return entries
}

func writeCorpus(t *testing.T, descriptor protoreflect.MessageDescriptor, entries []costly.Entry) {
	var content []byte
	for _, entry := range entries {
		line, err := json.Marshal(entry)
		require.NoError(t, err)
		content = append(append(content, line...), '\n')
	}
	_, sourcePath, _, _ := runtime.Caller(0)
	require.NoError(t, os.WriteFile(filepath.Join(sourcePath, "../../../sim/costly", costly.GetCorpusPath(descriptor)), content, 0o644))
}
