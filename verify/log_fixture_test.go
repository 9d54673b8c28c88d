package verify

import (
	"crypto/ed25519"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// exampleLog is a whole log whose record i has the time getExampleTime(i).
type exampleLog struct {
	*fixture
	entries    []record.Entry
	generation uint32
}

func getExampleTime(index int) time.Time { return time.Date(2027, 1, 1, index, 0, 0, 0, time.UTC) }

func (f *fixture) newExampleLog(size int) *exampleLog {
	log := &exampleLog{fixture: f}
	for index := range size {
		log.entries = append(log.entries, record.Entry{Kind: record.KindDecision, Decision: &claim.Decision{
			Kind: record.KindDecision, ClaimID: fmt.Sprint("CLM-", index), Attempt: 1, Sequence: 1, RulesVersion: 2,
			Outcome: claim.SemanticCommit, Verdict: claim.Approve, PayoutCents: new(int64(1000)), Time: getExampleTime(index),
		}})
	}
	return log
}

// certifyRecord returns the record at index under the checkpoint of the first size records.
func (l *exampleLog) certifyRecord(index, size int) *Event {
	tree, logRange := merklelog.NewEmptyPrefix(), &wire.LogRange{}
	for _, entry := range l.entries[:size] {
		logRange.Records = append(logRange.Records, record.Encode(entry))
		tree.Append(record.Encode(entry))
	}
	signed := checkpoint.Checkpoint{Origin: l.membership.Origin, Size: tree.GetSize(), Root: tree.GetRoot(), Generation: l.generation}
	verified, err := merklelog.VerifyRange(logRange, signed.Size, signed.Root)
	require.NoError(l.t, err)
	signatures := map[int][]byte{}
	for replica := range l.membership.GetQuorum() {
		signatures[replica] = ed25519.Sign(l.keys[replica], signed.FormatText())
	}
	return &Event{Record: l.entries[index], Certificate: Certificate{
		Version: CertificateVersion, Record: logRange.Records[index], Index: uint64(index),
		InclusionProof: verified.ProveInclusion(uint64(index)), Checkpoint: string(checkpoint.Assemble(signed, l.membership, signatures)),
	}}
}
