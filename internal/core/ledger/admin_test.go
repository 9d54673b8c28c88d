package ledger

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/record"
)

// editDefaultPolicy returns the default policy document with one substring replaced.
func editDefaultPolicy(substring, replacement string) []byte {
	return bytes.Replace(checker.GetDefaultPolicy().GetDocument(), []byte(substring), []byte(replacement), 1)
}

func TestAdminCommandNeedsSignatureAndSequence(t *testing.T) {
	f := newFixture(t, Options{})
	command := record.AdminCommand{Sequence: 1, Action: record.ActionRevokeClientKey, Name: "gateway"}
	early := command
	early.Sequence = 2
	f.executeRound([]int{0}, f.encodeCommand(clientKey, command), f.encodeCommand(adminKey, early))
	require.Zero(t, f.GetLogSize())

	f.executeRound([]int{0, 1}, f.encodeCommand(adminKey, command))
	require.Equal(t, []record.Entry{{Kind: record.KindAdmin, Admin: &record.Admin{Command: command, Applied: true, Signers: [][]byte{signing.GetPublicKey(adminKey)}}}}, f.listEntries())
	require.Equal(t, "UNAUTHORIZED", getStatusName(t, f.executeSubmissions(f.newSubmission(newClaim("A", 1)))))

	nextKey := simkeys.DeriveKey("next client")
	f.executeCommand(record.AdminCommand{Action: record.ActionAddClientKey, Name: "next", PublicKey: signing.GetPublicKey(nextKey)})
	require.Len(t, f.executeCommit(f.signBlock(0, encodeBatch(f.signBatch(nextKey, f.newSubmission(newClaim("A", 1)))))).Admitted, 1)
}

func TestAdminCommandNeedsTheThresholdOfDistinctKeys(t *testing.T) {
	f := newFixture(t, Options{})
	second, third := simkeys.DeriveKey("second admin"), simkeys.DeriveKey("third admin")
	f.state.Config.AdditionalAdminKeys, f.state.Config.AdminThreshold = []ed25519.PublicKey{signing.GetPublicKey(second), signing.GetPublicKey(third)}, 2
	executeSigned := func(keys ...ed25519.PrivateKey) {
		signed := &wire.SignedAdminCommand{Command: []byte(`{"sequence":1,"action":"revoke_client_key","name":"gateway"}`)}
		for _, key := range keys {
			signature := signing.Sign(key, signing.DomainAdmin, f.GetMembership().Origin, sha256.Sum256(signed.Command))
			signed.Approvals = append(signed.Approvals, &wire.AdminApproval{PublicKey: signing.GetPublicKey(key), Signature: signature})
			if key.Equal(adminKey) {
				signed.Signature = signature
			}
		}
		f.executeRound([]int{0}, wire.Encode(&wire.Item{Kind: &wire.Item_Admin{Admin: signed}}))
	}
	executeSigned(adminKey)
	executeSigned(second, second)
	executeSigned(second, clientKey)
	require.Zero(t, f.GetLogSize())
	executeSigned(second, third)
	require.Equal(t, [][]byte{signing.GetPublicKey(second), signing.GetPublicKey(third)}, f.getLastEntry().Admin.Signers)
	require.Empty(t, f.GetClients())
}

func TestRevocationDoesNotModifyAnEarlierClientSet(t *testing.T) {
	f := newFixture(t, Options{})
	earlier := f.GetClients()
	f.executeCommand(record.AdminCommand{Action: record.ActionRevokeClientKey, Name: "gateway"})
	require.False(t, f.GetClients().ContainsKey(signing.GetPublicKey(clientKey)))
	require.True(t, earlier.ContainsKey(signing.GetPublicKey(clientKey)))
}

func TestInvalidAdminCommandIsRecordedAndChangesNothing(t *testing.T) {
	f := newFixture(t, Options{})
	for expectedError, command := range map[string]record.AdminCommand{
		"action is unknown":         {Action: "reboot"},
		"replica -1 does not exist": {Action: record.ActionReinstateReplica, Replica: -1},
		"replica 3 is not excluded": {Action: record.ActionReinstateReplica, Replica: 3},
		"verifier_key is malformed": {Action: record.ActionReplaceReplica, VerifierKey: "x"},
		"in the role replica":       f.newReplacement(3, f.keys[4]),
		"not a valid policy":        {Action: record.ActionSetPolicy, Policy: []byte(`{}`)},
		"public_key has 1 bytes":    {Action: record.ActionAddClientKey, Name: "short", PublicKey: []byte{1}},
		"already the name":          {Action: record.ActionAddClientKey, Name: "gateway", PublicKey: signing.GetPublicKey(simkeys.DeriveKey("east"))},
		"both empty":                {Action: record.ActionRevokeClientKey},
		"no client key":             {Action: record.ActionRevokeClientKey, Name: "gateway", PublicKey: signing.GetPublicKey(adminKey)},
	} {
		expected := f.GetStatus()
		expected.AdminSequence, expected.CommitIndex, expected.LogSize = expected.AdminSequence+1, expected.CommitIndex+1, expected.LogSize+1
		f.executeCommand(command)
		require.False(t, f.getLastEntry().Admin.Applied)
		require.Contains(t, f.getLastEntry().Admin.Error, expectedError)
		require.Equal(t, expected, f.GetStatus())
	}
}

func TestDeeplyNestedPolicyDoesNotStopTheLedger(t *testing.T) {
	f := newFixture(t, Options{})
	const depth = 9999
	f.executeCommand(record.AdminCommand{Action: record.ActionSetPolicy, Policy: []byte(strings.Repeat("[", depth) + strings.Repeat("]", depth))})
	require.Zero(t, f.GetLogSize())
}

func TestPolicyIsPinnedAtAdmission(t *testing.T) {
	f := newFixture(t, Options{SnapshotInterval: 1})
	before := f.admitClaim("A", 1)
	f.executeCommand(record.AdminCommand{Action: record.ActionSetPolicy, Policy: editDefaultPolicy("payout_cents > 0", "payout_cents < 5")})
	after := f.admitClaim("B", 1)
	f.restartLedger()
	f.executeRound(listRange(0, replicaCount), encodeVote(before, approval))
	require.Equal(t, checker.GetDefaultPolicy().GetDigest(), f.verifyAudit(1).Result.Decision.PolicyDigest)
	require.Zero(t, f.GetStatus().FaultBudget.Excluded)

	f.executeRound([]int{0}, encodeVote(after, approval))
	f.requireExclusion(0, record.EvidenceFailedCheck)
	f.executeRound(listRange(1, replicaCount), encodeVote(after, denial))
	require.Equal(t, f.GetPolicy().GetDigest(), f.verifyAudit(3).Result.Decision.PolicyDigest)
}

func TestReplacementEndsTheEpoch(t *testing.T) {
	f := newFixture(t, Options{})
	subject := f.admitClaim("A", 1)
	f.executeRound(listRange(0, 5), encodeVote(subject, approval))
	f.executeAccusation(f.newBlockEquivocation(12, 1, 0))
	oldMembership, oldEvidence, newKey := f.GetMembership(), f.newBlockEquivocation(3, 1, 0), simkeys.DeriveKey("new")

	first, second := f.newReplacement(12, newKey), f.newReplacement(11, simkeys.DeriveKey("other"))
	first.Sequence, second.Sequence = 1, 2
	effects := f.executeRound([]int{0}, f.encodeCommand(adminKey, first), f.encodeCommand(adminKey, second))
	require.True(t, effects.EpochEnded && effects.SnapshotDue)
	require.Equal(t, []uint64{2}, f.ListEpochRecords())
	epochCertificate := f.certifyRecord(2, oldMembership)

	f.restartLedger()
	f.keys[12] = newKey
	require.Equal(t, signing.GetPublicKey(newKey), f.GetMembership().Keys[12])
	require.Equal(t, uint64(1), f.GetStatus().AdminSequence)
	f.executeAccusation(oldEvidence)
	require.Equal(t, record.FaultBudget{Limit: 4, Remaining: 4}, f.GetStatus().FaultBudget)

	f.executeRound(listRange(5, replicaCount), encodeVote(subject, approval))
	require.Equal(t, claim.SemanticCommit, f.verifyAudit(3, epochCertificate).Result.Decision.Outcome)
	f.decideClaim("B", 1, approval)
	require.Contains(t, f.getLastEntry().Decision.Supporters, 12)
}

func TestNewAdminsReplaceTheOldOnesAndNoReplica(t *testing.T) {
	f, newKey := newFixture(t, Options{}), simkeys.DeriveKey("new")
	f.executeAccusation(f.newBlockEquivocation(0, 1, 0))
	admins := cluster.Admins{Keys: []ed25519.PublicKey{signing.GetPublicKey(newKey)}, Threshold: 2}
	command := record.AdminCommand{Sequence: 1, Action: record.ActionSetAdmins, Admins: &admins}
	require.False(t, f.executeRound([]int{1}, f.encodeCommand(adminKey, command)).EpochEnded)
	command.Sequence, admins.Threshold = 2, 1
	require.True(t, f.executeRound([]int{1}, f.encodeCommand(adminKey, command)).EpochEnded)

	f.restartLedger()
	f.executeRound([]int{1}, f.encodeCommand(adminKey, record.AdminCommand{Sequence: 3, Action: record.ActionReinstateReplica}))
	require.Equal(t, admins, f.GetStatus().Admins)
	require.EqualValues(t, 2, f.GetStatus().AdminSequence)
	require.True(t, f.IsExcluded(0))
}
