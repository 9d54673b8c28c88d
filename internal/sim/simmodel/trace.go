package simmodel

import (
	"math"

	"github.com/lorvane/quorate/internal/sim/scenario"
)

const (
	minTraceLength = 20
	// traceLogDeviation is the standard deviation of the logarithm of the default latency.
	traceLogDeviation = 0.596
)

// trace replays recorded replies. Each claim draws one line.
type trace struct {
	lines   []scenario.TraceLine
	columns []traceColumn
}

// traceColumn converts the length of a reply to a latency. The noise brings the deviation of its
// logarithm to traceLogDeviation.
type traceColumn struct{ meanLogLength, noiseDeviation float64 }

func newTrace(lines []scenario.TraceLine) *trace {
	if len(lines) == 0 {
		return nil
	}
	t := &trace{lines: lines}
	for column := range lines[0].Lengths {
		var sum, squareSum float64
		for _, line := range lines {
			value := computeLogLength(line.Lengths[column])
			sum, squareSum = sum+value, squareSum+value*value
		}
		mean := sum / float64(len(lines))
		variance := squareSum/float64(len(lines)) - mean*mean
		t.columns = append(t.columns, traceColumn{mean, math.Sqrt(max(0, traceLogDeviation*traceLogDeviation-variance))})
	}
	return t
}

func computeLogLength(length int) float64 { return math.Log(float64(max(length, minTraceLength))) }

// drawReply returns the answer of one call and its latency score, which has mean 0 and deviation 1. The very
// first call for a claim uses the replica's own column, and every other one another column of its family.
func (t *trace) drawReply(claimStream, callStream stream, replica int, member *replicaModel) (answer int, latencyScore float64) {
	lineStream, random := claimStream.deriveStream(labelTrace), callStream.deriveIndexed(labelTrace, replica)
	line, column := drawElement(&lineStream, t.lines), replica%len(t.columns)
	if familySize := len(member.familyTemperatures); familySize > 1 && callStream != deriveCallStream(claimStream, 1, 0) {
		column = member.firstFamilyReplica + (replica-member.firstFamilyReplica+1+random.drawIndex(familySize-1))%familySize
	}
	logLatency := computeLogLength(line.Lengths[column]) - t.columns[column].meanLogLength + t.columns[column].noiseDeviation*random.drawNormal()
	return line.Answers[column], logLatency / traceLogDeviation
}
