package voter

import (
	"encoding/binary"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/node/backpressure"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

// updateAdmission uses an empty ledger, in which every delivered vote counts as executed.
func (f *fixture) updateAdmission(t *testing.T) *Admission {
	var committee cluster.Committee
	for index, family := range "abcd" {
		key := simkeys.FormatVerifierKey(index, simkeys.DeriveKey(fmt.Sprint(index)))
		committee.Replicas = append(committee.Replicas, cluster.Replica{Index: index, Family: string(family), VerifierKey: key})
	}
	state, err := ledger.Open(&cluster.Config{
		Version: cluster.FormatVersion, RulesVersion: rules.LatestVersion, ID: "test", AdminKey: signing.GetPublicKey(simkeys.DeriveKey("admin")),
		Policy: f.attempt.Policy.GetDocument(), Committees: []cluster.Committee{committee},
	}, 0, memstore.New())
	require.NoError(t, err)
	return f.voter.UpdateAdmission(state, 0)
}

func (f *fixture) buildAttempts(count int) (attempts []*ledger.Attempt) {
	for index := range count {
		attempt := &ledger.Attempt{Ordinal: firstOrdinal, Claim: f.attempt.Claim, Policy: f.attempt.Policy}
		binary.BigEndian.PutUint64(attempt.Subject[:], uint64(index))
		attempts = append(attempts, attempt)
	}
	return attempts
}

func TestSimultaneousRepliesLeaveNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ballotCount = 3000
		f := newFixture(t, validReply, testTimeout)
		f.voter.ApplyRequests(voting.Requests{Attempts: f.buildAttempts(ballotCount)})
		require.Zero(t, f.updateAdmission(t).Room)
		for range ballotCount {
			<-f.votes
		}
		require.Greater(t, f.updateAdmission(t).Room, ballotCount)
		require.Zero(t, f.voter.backlog)
	})
}

func TestEarlyReplyIsUsedOnlyAfterTheAdmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, validReply, testTimeout)
		f.updateAdmission(t)
		waiting := f.buildAttempts(3)
		f.voter.ApplyRequests(voting.Requests{Waiting: waiting})
		time.Sleep(5 * time.Second)
		require.Nil(t, f.dispersedText.Load())

		// A snapshot skips the return of the third claim.
		f.voter.ApplyRequests(voting.Requests{Attempts: waiting[:1], Returned: []claim.Digest{waiting[0].Subject, waiting[1].Subject}})
		time.Sleep(testTimeout)
		require.Len(t, f.votes, 1)
		require.Equal(t, waiting[0].Subject[:], (<-f.votes).Subject)
		require.EqualValues(t, 3, f.callCount.Load())
		f.updateAdmission(t)
		require.Zero(t, f.voter.backlog)
	})
}

func TestHeadroomOfAKeyDependsOnlyOnItsOwnWaitingClaims(t *testing.T) {
	overloaded := Admission{Limits: backpressure.Limits{Window: 100, IsOverloaded: true}, hasWaitingLine: true, waitingCounts: map[string]int{"flood": 500, "light": 1}}
	require.Equal(t, []uint32{0, 49, 50}, []uint32{overloaded.GetHeadroom("flood"), overloaded.GetHeadroom("light"), overloaded.GetHeadroom("idle")})
}
