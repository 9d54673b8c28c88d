package ledger

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

func TestRoomOfAnUnreachableReplicaDoesNotCount(t *testing.T) {
	const stoppedMask = 0b1111 << 9
	f := newFixtureWithoutRoom(t, Options{})
	f.reportRoom(replicaCount, 1000, 0)
	f.executeRound(listRange(0, 8), encodeReportItem(&wire.Report{AdmissionLimit: new(uint64(1000)), UnreachableMask: stoppedMask}))
	f.executeRound([]int{8}, encodeReportItem(&wire.Report{AdmissionLimit: new(uint64(1)), UnreachableMask: stoppedMask}))
	require.Equal(t, []string{"ADMITTED", "WAITING"}, listReceiptStatuses(f.executeSubmissions(buildChain("A", "B")...)))
}

// Replica 8 is honest and has no room. Replicas 9 to 12 report room and never vote.
func TestRoomOfReplicasThatDoNotVoteDoesNotCount(t *testing.T) {
	f := newFixtureWithoutRoom(t, Options{})
	f.executeRound(append(listRange(0, 8), listRange(9, replicaCount)...), encodeReportItem(&wire.Report{AdmissionLimit: new(uint64(1000))}))
	f.executeRound(listRange(0, 8), encodeVote(f.admitClaim("A", 1), approval))
	f.executeWatermarks(listRange(0, replicaCount), 1)
	require.Equal(t, claim.Expired, f.getLastEntry().Decision.AbortReason)
	statuses := listReceiptStatuses(f.executeSubmissions(buildChain("B", "C")...))
	knownissue.ExpectFailure(t, "bug-false-report-of-room.md", func(t testing.TB) { require.Contains(t, statuses, "WAITING") })
}

func TestContestRoomIsThatOfTheEleventhReplica(t *testing.T) {
	f := newFixtureWithoutRoom(t, Options{})
	f.reportRoom(replicaCount, 1000, 0)
	f.executeRound(listRange(0, 9), encodeVote(f.admitClaim("A", 1), approval))
	for replica := 8; replica < replicaCount; replica++ {
		// After one admission, replicas 8 to 12 have room for 0 to 4 attempts. Replica 8 lacks no ballot.
		f.executeRound([]int{replica}, encodeReportItem(&wire.Report{AdmissionLimit: new(uint64(replica - 7))}))
	}
	require.Equal(t, 3, f.ComputeContestRoom(0))
	require.Equal(t, math.MaxInt, f.ComputeContestRoom(9), "no replica lacks more ballots than replica 9")

	f.executeRound(listRange(0, 9), encodeReportItem(&wire.Report{UnreachableMask: 0b11 << 11}))
	require.Equal(t, 1, f.ComputeContestRoom(0))
	f.executeRound(listRange(0, 9), encodeReportItem(&wire.Report{UnreachableMask: 0b111 << 10}))
	require.Equal(t, math.MaxInt, f.ComputeContestRoom(0), "one replica cannot contest an answer")
}
