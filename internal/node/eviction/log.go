package eviction

import (
	"slices"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// CertifiedLog is a node's log under one certified checkpoint.
type CertifiedLog struct {
	Ledger *ledger.View
	Note   []byte
	// Epochs holds the certificates of the epoch records, from epoch 1.
	Epochs []verify.Certificate
}

// ReadEvent returns the record at recordIndex with its certificate.
func (l CertifiedLog) ReadEvent(recordIndex uint64) (*verify.Event, error) {
	events, err := l.readEvents(recordIndex, recordIndex+1)
	if err != nil {
		return nil, err
	}
	return events[0], nil
}

// readEvents is ReadEvent for [firstIndex, endIndex). The certificates share memory.
func (l CertifiedLog) readEvents(firstIndex, endIndex uint64) (events []*verify.Event, _ error) {
	certified, err := checkpoint.ParseUnverified(l.Note)
	if err != nil {
		return nil, err
	}
	certificate := verify.Certificate{Version: verify.CertificateVersion, Checkpoint: string(l.Note), Epochs: slices.Clip(l.Epochs[:certified.Epoch])}
	for index := firstIndex; index < endIndex; {
		logRange, err := l.Ledger.ReadRange(index, endIndex-index, certified.Size)
		if err != nil {
			return nil, err
		}
		proven, err := merklelog.VerifyRange(logRange, certified.Size, certified.Root)
		if err != nil {
			return nil, err
		}
		for _, encoded := range logRange.Records {
			certificate.Record, certificate.Index, certificate.InclusionProof = encoded, index, proven.ProveInclusion(index)
			event := &verify.Event{Certificate: certificate}
			if event.Record, err = record.Decode(encoded); err != nil {
				return nil, err
			}
			events, index = append(events, event), index+1
		}
	}
	return events, nil
}
