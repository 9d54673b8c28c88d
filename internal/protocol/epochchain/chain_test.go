package epochchain

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const origin = "quorate/test/0"

var (
	adminKey  = simkeys.DeriveKey("admin")
	committee = simkeys.NewCommittee(origin, 4)
)

func newChain(t *testing.T) *Chain {
	chain, err := New(&cluster.Config{ID: "test", AdminKey: signing.GetPublicKey(adminKey), Committees: []cluster.Committee{{Replicas: committee.Membership.Replicas}}}, 0)
	require.NoError(t, err)
	return chain
}

// certifyReplacement returns the note and the certificates of a log whose only record gives replica 3
// the key of keyName.
func certifyReplacement(t *testing.T, keyName string, generation uint32) (note []byte, certificates [][]byte) {
	verifierKey := simkeys.FormatVerifierKey(3, simkeys.DeriveKey(keyName))
	encoded := record.Encode(record.Entry{Kind: record.KindEpoch, Epoch: &record.Epoch{Epoch: 1, Replica: 3, VerifierKey: verifierKey}})
	signed := checkpoint.Checkpoint{Origin: origin, Size: 1, Root: [32]byte(rfc6962.DefaultHasher.HashLeaf(encoded)), Generation: generation}
	signatures := map[int][]byte{}
	for index, key := range committee.Keys {
		signatures[index] = ed25519.Sign(key, signed.FormatText())
	}
	note = checkpoint.Assemble(signed, committee.Membership, signatures)
	certificate, err := json.Marshal(verify.Certificate{Version: verify.CertificateVersion, Record: encoded, Checkpoint: string(note)})
	require.NoError(t, err)
	return note, [][]byte{certificate}
}

func signAcceptance(acceptance *checkpoint.LossAcceptance) {
	acceptance.AddSignature(adminKey)
	acceptance.Endorsements = [][]byte{acceptance.SignEndorsement(committee.Keys[0]), nil, acceptance.SignEndorsement(committee.Keys[2])}
}

func acceptLoss(t *testing.T, chain *Chain, generation uint32, epochDigests [][]byte) *Chain {
	acceptance := checkpoint.LossAcceptance{Origin: origin, Generation: generation, EpochDigests: epochDigests}
	for _, certificate := range chain.EncodedCertificates {
		acceptance.EpochCertificates = append(acceptance.EpochCertificates, certificate)
	}
	signAcceptance(&acceptance)
	next, err := chain.AcceptLoss(acceptance.Encode(), 0)
	require.NoError(t, err)
	return next
}

func extendChain(t *testing.T, chain *Chain, certificates [][]byte) *Chain {
	next, err := chain.Extend(0, certificates)
	require.NoError(t, err)
	return next
}

func TestAdminSignatureCoversEveryField(t *testing.T) {
	chain := newChain(t)
	for index, edit := range []func(*checkpoint.LossAcceptance){
		func(a *checkpoint.LossAcceptance) { a.Origin += "1" },
		func(a *checkpoint.LossAcceptance) { a.Generation++ },
		func(a *checkpoint.LossAcceptance) { a.CommitIndex++ },
		func(a *checkpoint.LossAcceptance) { a.Size++ },
		func(a *checkpoint.LossAcceptance) { a.VoidRecordCount++ },
		func(a *checkpoint.LossAcceptance) { a.SkippedGenerationCount++ },
		func(a *checkpoint.LossAcceptance) { a.EarlierLosses = []checkpoint.EarlierLoss{{}} },
		func(a *checkpoint.LossAcceptance) { a.Root[0]++ },
		func(a *checkpoint.LossAcceptance) { a.EpochDigests = [][]byte{nil} },
		func(a *checkpoint.LossAcceptance) { a.Signatures = nil },
		func(a *checkpoint.LossAcceptance) { a.Expiry = a.Expiry.Add(time.Second) },
		func(a *checkpoint.LossAcceptance) { a.Endorsements[2] = a.Endorsements[0] },
		func(a *checkpoint.LossAcceptance) { a.EpochCertificates = append(a.EpochCertificates, []byte("{}")) },
	} {
		acceptance := checkpoint.LossAcceptance{Origin: origin, Generation: 1}
		signAcceptance(&acceptance)
		edit(&acceptance)
		next, err := chain.AcceptLoss(acceptance.Encode(), 0)
		require.Error(t, err, index)
		require.Same(t, chain, next)
	}
}

func TestOnlyTheCurrentGenerationIsValid(t *testing.T) {
	chain := acceptLoss(t, newChain(t), 2, nil)
	require.Same(t, chain, acceptLoss(t, chain, 1, nil))
	for generation := range uint32(4) {
		note, _ := certifyReplacement(t, "new", generation)
		_, err := chain.VerifyNote(note)
		require.Equal(t, generation == 2, err == nil, "generation %d: %v", generation, err)
	}
}

func TestGenerationInheritsOnlyTheAcceptedKeyChanges(t *testing.T) {
	_, kept := certifyReplacement(t, "kept", 0)
	_, lost := certifyReplacement(t, "lost", 0)
	_, later := certifyReplacement(t, "later", 1)
	keptChain, lostChain := extendChain(t, newChain(t), kept), extendChain(t, newChain(t), lost)
	require.Equal(t, kept, acceptLoss(t, keptChain, 1, keptChain.ListEpochDigests(0, 1)).EncodedCertificates)

	for _, inherited := range [][][]byte{nil, keptChain.ListEpochDigests(0, 1)} {
		truncated := acceptLoss(t, lostChain, 1, inherited)
		require.Equal(t, committee.Membership.Keys, truncated.GetMembership().Keys)
		require.Same(t, truncated, extendChain(t, truncated, lost))
		require.Len(t, extendChain(t, truncated, kept).Certificates, len(inherited))
		require.Equal(t, later, extendChain(t, truncated, later).EncodedCertificates)
	}
	require.Equal(t, lost, lostChain.EncodedCertificates)
}

func TestAcceptanceWithAStateDigestNeedsAQuorumAndCoversItsFields(t *testing.T) {
	for name, edit := range map[string]func(*checkpoint.LossAcceptance){
		"valid":            func(*checkpoint.LossAcceptance) {},
		"f+1 endorsements": func(a *checkpoint.LossAcceptance) { a.Endorsements[1] = nil },
		"other state":      func(a *checkpoint.LossAcceptance) { a.StateDigest[0]++ },
		"no state":         func(a *checkpoint.LossAcceptance) { a.StateDigest = nil },
		"no revocation":    func(a *checkpoint.LossAcceptance) { a.RevokedClientKeys = nil },
	} {
		acceptance := checkpoint.LossAcceptance{Origin: origin, Generation: 1, StateDigest: make([]byte, 32), RevokedClientKeys: [][]byte{{1}}}
		signAcceptance(&acceptance)
		acceptance.Endorsements[1] = acceptance.SignEndorsement(committee.Keys[1])
		edit(&acceptance)
		_, err := newChain(t).AcceptLoss(acceptance.Encode(), 0)
		require.Equal(t, name == "valid", err == nil, "%s: %v", name, err)
	}
}

func TestKeysOfAnEndedEpochAcceptNoLoss(t *testing.T) {
	acceptance := checkpoint.LossAcceptance{Origin: origin, Generation: 1}
	signAcceptance(&acceptance)
	for generation, expected := range []error{ErrRetiredSigners, nil} {
		_, certificates := certifyReplacement(t, "new", uint32(generation))
		chain := extendChain(t, newChain(t), certificates)
		next, err := chain.AcceptLoss(acceptance.Encode(), 0)
		require.Equal(t, expected, err)
		require.EqualValues(t, generation, next.GetGeneration())

		next, err = chain.RestoreAcceptance(acceptance.Encode(), 1)
		require.NoError(t, err)
		require.EqualValues(t, 1, next.GetGeneration())
	}
}

func TestNewClusterRefusesTheAcceptanceOfAnEarlierRelease(t *testing.T) {
	acceptance := checkpoint.LossAcceptance{Origin: origin, Generation: 1}
	signAcceptance(&acceptance)
	config := cluster.Config{ID: "test", AdminKey: signing.GetPublicKey(adminKey), Committees: []cluster.Committee{{Replicas: committee.Membership.Replicas}}}
	for _, config.RulesVersion = range []uint32{3, 4} {
		chain, err := New(&config, 0)
		require.NoError(t, err)
		_, err = chain.AcceptLoss(acceptance.Encode(), 0)
		require.Equal(t, config.RulesVersion == 3, err == nil, "rules version %d: %v", config.RulesVersion, err)
	}
}
