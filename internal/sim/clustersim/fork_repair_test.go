package clustersim

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/record"
)

// forkWithAdminChanges continues from disks with one set_admins command for each of keyNames, and returns the epoch certificates.
func (r *restore) forkWithAdminChanges(disks []*memstore.Store, claimCount int, keyNames ...string) [][]byte {
	r.restoreDisks(disks, nil)
	r.waitForAll(isReady)
	for range claimCount {
		r.submitClaim()
		r.runFor(5 * time.Second)
	}
	r.admin.sequence = 0
	for _, keyName := range keyNames {
		keys := []ed25519.PublicKey{signing.GetPublicKey(r.adminKey), signing.GetPublicKey(simkeys.DeriveKey(keyName))}
		r.issueCommand(record.AdminCommand{Action: record.ActionSetAdmins, Admins: &cluster.Admins{Keys: keys, Threshold: 1}})
		r.runFor(5 * time.Second)
		r.admin.isOutstanding = false
	}
	// submitItem can deliver a delayed duplicate, which must not reach the other side.
	r.runFor(time.Minute)
	require.Len(r.t, r.machines[0].process.GetEpochCertificates(), len(keyNames))
	return r.machines[0].process.GetEpochCertificates()
}

// draftAfterRestore gives replica 0 keptDisk, and the others empty disks and epochCertificates. It returns the state of replica 1.
func (r *restore) draftAfterRestore(keptDisk *memstore.Store, epochCertificates [][]byte) *wire.HistoryState {
	r.restoreDisks([]*memstore.Store{keptDisk, nil, nil, nil}, nil)
	for _, m := range r.machines[1:] {
		m.epochCertificates, m.isDiskRestored = epochCertificates, true
	}
	r.runFor(2 * restoreColdStartWait)
	states := r.exchangeHistory(&wire.HistoryReport{IsDrafting: true})
	require.Positive(r.t, states[0].LogSize)
	return states[1]
}

func TestEqualKeyChangeOfTheDiscardedSideOfAForkIsNotAccepted(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for _, rulesVersion := range []uint32{3, 4} {
		runRestore(t, 1, 4, 600, func(r *restore) {
			r.config.RulesVersion = rulesVersion
			r.restoreDisks(make([]*memstore.Store, 4), nil)
			r.decideClaims(1)
			commonDisks := r.backUpDisks()
			epochs := r.forkWithAdminChanges(commonDisks, 1, "a")
			keptEpochs := r.forkWithAdminChanges(commonDisks, 0, "a")
			require.Equal(t, rulesVersion, r.machines[0].process.GetStatus().RulesVersion)
			keptDisk := r.backUpDisks()[0]
			require.Equal(t, keptEpochs, r.draftAfterRestore(keptDisk, nil).EpochCertificates)
			state := r.draftAfterRestore(keptDisk, epochs)
			require.Nil(t, state.StateDigest)
			require.Contains(t, state.Problem, "different sides of a fork")
		})
	}
}

func TestLaterEpochOfAnotherSideOfAForkHaltsAndIsNotAdopted(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for _, firstKeyName := range []string{"a", "b"} {
		runRestore(t, 1, 4, 600, func(r *restore) {
			r.decideClaims(1)
			commonDisks := r.backUpDisks()
			epochs := r.forkWithAdminChanges(commonDisks, 1, firstKeyName, "c")
			keptEpochs := r.forkWithAdminChanges(commonDisks, 0, "a")
			report := &wire.PeerMessage_HistoryReport{HistoryReport: &wire.HistoryReport{EpochCertificates: epochs}}
			inbound, _ := r.machines[0].process.Decode(&wire.PeerMessage{Kind: report})
			require.ErrorContains(t, inbound.ProofError, "different sides of a fork")
			r.exchangeHistory(inbound.Content.GetHistoryReport())
			r.requireHalt()
			require.Equal(t, keptEpochs, r.describeHaltedLog().EpochCertificates)
		})
	}
}
