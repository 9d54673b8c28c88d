package ledger

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestAuditHoldsLateVotes(t *testing.T) {
	f := newFixture(t, Options{})
	subject := f.admitClaim("A", 1)
	_, err := f.ReadAudit(0)
	require.ErrorIs(t, err, recordlog.ErrNoDecision)

	f.executeRound(listRange(3, 13), encodeVote(subject, approval))
	require.True(t, f.IsOpen(subject))
	require.Len(t, f.verifyAudit(0).Votes, 10)

	effects := f.executeRound(listRange(0, 3), encodeVote(subject, denial))
	require.Equal(t, []claim.Digest{subject}, effects.Closed)
	bundle := f.verifyAudit(0)
	require.Equal(t, newClaim("A", 1), bundle.Claim)
	require.Equal(t, claim.SemanticCommit, bundle.Result.Decision.Outcome)
	require.Len(t, bundle.Votes, replicaCount)
	for replica, vote := range bundle.Votes {
		require.Equal(t, replica < 3, vote.Late)
	}
}

func TestArchiveOmitsPadding(t *testing.T) {
	f := newFixture(t, Options{})
	padding := bytes.Repeat([]byte{0xff}, 10_000)
	for itemCount := 1; itemCount <= 11; itemCount++ {
		subject := f.admitClaim(fmt.Sprint("A", itemCount), 1)
		var blocks []*block.Block
		for author := range replicaCount {
			items := make([][]byte, itemCount)
			for index := range items {
				items[index] = padding
			}
			items[author%itemCount] = encodeVote(subject, approval)
			blocks = append(blocks, f.signBlock(author, items...))
		}
		f.executeCommit(blocks...)
		require.Len(t, f.verifyAudit(f.GetLogSize()-1).Votes, replicaCount)
	}
	response, err := f.auditLog.ServeEntries(&wire.ArchiveRequest{EndIndex: f.state.ArchiveSize})
	require.NoError(t, err)
	require.Len(t, response.Entries, 11*15)
	for _, entry := range response.Entries {
		require.Less(t, len(entry), 2000)
	}
}
