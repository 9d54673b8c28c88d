package eviction

import (
	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// CertifiedLog is a node's log under one certified checkpoint.
type CertifiedLog struct {
	Ledger            *ledger.View
	Note              []byte
	EpochCertificates [][]byte
}

// ReadEvent returns the record at recordIndex with its certificate.
func (l CertifiedLog) ReadEvent(recordIndex uint64) (*verify.Event, error) {
	certified, err := checkpoint.ParseUnverified(l.Note)
	if err != nil {
		return nil, err
	}
	logRange, err := l.Ledger.ReadRange(recordIndex, 1, certified.Size)
	if err != nil {
		return nil, err
	}
	proven, err := merklelog.VerifyRange(logRange, certified.Size, certified.Root)
	if err != nil {
		return nil, err
	}
	event := &verify.Event{Certificate: verify.Certificate{
		Version: verify.CertificateVersion, Record: logRange.Records[0], Index: recordIndex,
		InclusionProof: proven.ProveInclusion(recordIndex), Checkpoint: string(l.Note), Epochs: make([]verify.Certificate, certified.Epoch),
	}}
	for epoch := range event.Certificate.Epochs {
		if err := json.Unmarshal(l.EpochCertificates[epoch], &event.Certificate.Epochs[epoch]); err != nil {
			return nil, err
		}
	}
	event.Record, err = record.Decode(logRange.Records[0])
	return event, err
}
