package eviction

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/retrieval"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/verify"
)

func TestOnlyRationalesThatFaultyAuthorsCanWithholdMayBeAbsent(t *testing.T) {
	const faultLimit = 4
	silentHolders := errors.Join(retrieval.ErrUnavailable, retrieval.ErrHoldersUnreachable)
	for name, test := range map[string]struct {
		absentCount       int
		unreachableVoters uint64
		retrievalErr      error
		isAccepted        bool
	}{
		"supplied after the archiver has asked": {absentCount: faultLimit, isAccepted: true},
		"too many that the nodes have":          {absentCount: faultLimit + 1},
		"too many, and lost":                    {absentCount: faultLimit + 1, retrievalErr: retrieval.ErrUnavailable, isAccepted: true},
		"too many, with silent holders":         {absentCount: faultLimit + 1, retrievalErr: silentHolders},
		"the archiver will ask again":           {absentCount: 1, unreachableVoters: 1},
		"a silent holder may be honest":         {absentCount: 1, unreachableVoters: 1, retrievalErr: silentHolders},
		"the silent holder has answered since":  {absentCount: 1, unreachableVoters: 1, retrievalErr: retrieval.ErrUnavailable, isAccepted: true},
		"no quorum answers":                     {absentCount: 1, unreachableVoters: 1, retrievalErr: errors.Join(retrieval.ErrUnavailable, retrieval.ErrNoQuorum)},
	} {
		bundle := &verify.AuditBundle{Votes: make([]verify.AuditVote, test.absentCount)}
		for replica := range bundle.Votes {
			vote := &bundle.Votes[replica]
			vote.Replica, vote.Proof.Header.Author = replica, uint32(replica)
			vote.Proof.Item = wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: &wire.Vote{Subject: make([]byte, 32), RationaleDigest: make([]byte, 32)}}})
		}
		check := &pageCheck{state: State{FaultLimit: faultLimit}, Verifier: &Verifier{
			RetrieveRationale: func(context.Context, int, codec.Locator) ([]byte, error) { return nil, test.retrievalErr },
		}}
		pack := &archive.Pack{Index: archive.Index{Slots: map[uint64]*archive.Slot{0: {UnreachableVoters: test.unreachableVoters}}}}
		require.Equal(t, test.isAccepted, check.checkAbsentRationales(t.Context(), pack, 0, bundle) == nil, name)
	}
}
