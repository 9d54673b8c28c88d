package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/record"
)

// FuzzExecute gives one Byzantine replica arbitrary items. They must not stop the ledger, exclude
// another replica, prevent a commit, or make a restarted node differ. Fuzz with
// -fuzzminimizetime 1x: one input takes milliseconds, so minimizing it would use the whole run.
func FuzzExecute(fuzzer *testing.F) {
	const byzantine = 12
	base := newFixture(fuzzer, Options{SnapshotInterval: 1})
	subject := base.admitClaim("A", 1)
	var honestBlocks []*block.Block
	for author := range byzantine {
		honestBlocks = append(honestBlocks, base.signBlock(author, encodeVote(subject, approval)))
	}
	seeds := [][]byte{
		nil, encodeVote(subject, denial), encodeVote(subject, abstention), encodeVote(subject, overpayment),
		encodeBatch(base.signBatch(clientKey, base.newSubmission(newClaim("A~1", 1)), &wire.Submission{})),
		encodeAccusation(base.newBlockEquivocation(byzantine, 1, 0)), encodeAccusation(base.newBlockEquivocation(3, 1, 1)),
		base.encodeCommand(adminKey, record.AdminCommand{Sequence: 1, Action: record.ActionRevokeClientKey, Name: "gateway"}),
		{0x0a, 0}, {0x12, 0}, {0x1a, 0}, {0x22, 0},
	}
	for index, seed := range seeds {
		fuzzer.Add(seed, seeds[(index+1)%len(seeds)], uint64(index))
	}
	fuzzer.Fuzz(func(t *testing.T, first, second []byte, watermark uint64) {
		byzantineBlock := base.signDraft(block.Draft{Round: 2, Author: byzantine, Watermark: watermark, Items: [][]byte{first, second}})
		var infos [2]SnapshotInfo
		for index := range infos {
			node := newFixtureWithStore(t, base.options, base.store.(*memstore.Store).Clone())
			node.executeCommit(byzantineBlock)
			if index == 1 {
				node.restartLedger()
			}
			node.executeCommit(honestBlocks...)
			infos[index] = node.GetSnapshotInfo()
			for replica := range byzantine {
				require.False(t, node.IsExcluded(replica))
			}
			attempt := node.getState("A").Attempts[0]
			require.True(t, attempt.Committed)
			if index == 1 {
				require.Equal(t, &approval.PayoutCents, node.verifyAudit(attempt.GetRecordIndex()).Result.Decision.PayoutCents)
			}
		}
		require.Equal(t, infos[0], infos[1])
	})
}
