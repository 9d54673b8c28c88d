package epochchain

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// longEpochCount exceeds every bound of the messages of earlier releases.
const longEpochCount = 1700

// signNote returns a note of the newest epoch of chain, which replicas 0 to 2 have signed.
func signNote(chain *Chain, signed checkpoint.Checkpoint) []byte {
	signed.Origin, signed.Epoch = origin, chain.GetEpoch()
	signatures := map[int][]byte{}
	for index, key := range committee.Keys[:3] {
		signatures[index] = ed25519.Sign(key, signed.FormatText())
	}
	return checkpoint.Assemble(signed, chain.GetMembership(), signatures)
}

// appendReplacements appends count epochs, each of which gives replica 3 a key that derives from keyName.
func appendReplacements(t *testing.T, chain *Chain, keyName string, count int) *Chain {
	for range count {
		change := &record.Epoch{Epoch: chain.GetEpoch() + 1, Replica: 3}
		change.VerifierKey = simkeys.FormatVerifierKey(3, simkeys.DeriveKey(fmt.Sprint(keyName, change.Epoch)))
		encoded := record.Encode(record.Entry{Kind: record.KindEpoch, Epoch: change})
		note := signNote(chain, checkpoint.Checkpoint{Size: 1, Root: [32]byte(rfc6962.DefaultHasher.HashLeaf(encoded)), Generation: chain.GetGeneration()})
		certificate, err := json.Marshal(verify.Certificate{Version: verify.CertificateVersion, Record: encoded, Checkpoint: string(note)})
		require.NoError(t, err)
		chain, err = chain.Extend(chain.GetEpoch(), [][]byte{certificate})
		require.NoError(t, err)
	}
	return chain
}

var longChain struct {
	once  sync.Once
	chain *Chain
}

func getLongChain(t *testing.T) *Chain {
	longChain.once.Do(func() { longChain.chain = appendReplacements(t, newChain(t), "kept", longEpochCount) })
	return longChain.chain
}

// draftSignedAcceptance returns the acceptance of generation 1 that a committee with chain would endorse.
func draftSignedAcceptance(t *testing.T, chain *Chain) *checkpoint.LossAcceptance {
	page := chain.SelectNewestPage()
	acceptance := chain.DraftAcceptance(&wire.HistoryState{
		Problem: "halted", LogRoot: make([]byte, 32), StateDigest: make([]byte, 32), Epoch: chain.GetEpoch(), EpochOffset: page.Offset, EpochCertificates: page.Certificates,
	})
	require.NotNil(t, acceptance)
	acceptance.SetGeneration(1, 0)
	acceptance.AddSignature(adminKey)
	for _, key := range committee.Keys[:3] {
		acceptance.Endorsements = append(acceptance.Endorsements, acceptance.SignEndorsement(key))
	}
	return acceptance
}

func TestPagesTransferALongChainWithinTheMessageBounds(t *testing.T) {
	sender, receiver := getLongChain(t), newChain(t)
	require.Greater(t, len(slices.Concat(sender.EncodedCertificates...)), 1<<20)
	acceptance := draftSignedAcceptance(t, sender).Encode()
	for receiver.GetEpoch() < sender.GetEpoch() {
		request, reply := &wire.HistoryReport{}, &wire.HistoryReport{LossAcceptance: acceptance}
		receiver.SetReportedPage(request, receiver.SelectNewestPage())
		sender.SetReportedPage(reply, sender.SelectReplyPage(request))
		for _, report := range []*wire.HistoryReport{request, reply} {
			encoded, err := report.MarshalVT()
			require.NoError(t, err)
			require.Less(t, len(encoded), 320<<10)
			_, err = wire.CheckBounds(encoded, report)
			require.NoError(t, err)
		}
		next, err := receiver.Extend(reply.GetEpochOffset(), reply.EpochCertificates)
		require.NoError(t, err)
		require.Greater(t, next.GetEpoch(), receiver.GetEpoch())
		receiver = next
	}
	require.Equal(t, sender.EncodedCertificates, receiver.EncodedCertificates)
}

func TestEarlierReleaseGetsTheCertificatesFromEpochOne(t *testing.T) {
	chain := getLongChain(t)
	page := chain.SelectReplyPage(&wire.HistoryReport{Epoch: 500})
	require.Zero(t, page.Offset)
	require.Greater(t, len(page.Certificates), 500)
	require.LessOrEqual(t, len(page.Certificates), 1024)

	short := chain.copyPrefix(maxOverlapCount)
	require.Equal(t, Page{Certificates: short.EncodedCertificates}, short.SelectNewestPage())
	require.NotRegexp(t, "epoch_offset|omitted", string(draftSignedAcceptance(t, short).Encode()))
}

func TestForkWithinTheOverlapIsProven(t *testing.T) {
	common := getLongChain(t).copyPrefix(100)
	other := appendReplacements(t, common, "other", 3)
	require.Equal(t, getLongChain(t).Certificates[100].Checkpoint, string(other.FindForkNote(getLongChain(t).SelectPage(other.GetEpoch()))))
	require.Nil(t, common.FindForkNote(getLongChain(t).SelectPage(common.GetEpoch())))
}

func TestAcceptanceNamesTheEarlierEpochsByDigest(t *testing.T) {
	chain := getLongChain(t)
	acceptance := draftSignedAcceptance(t, chain)
	encoded, offset := acceptance.Encode(), acceptance.EpochOffset
	require.Less(t, len(encoded), 32<<10)
	require.EqualValues(t, longEpochCount, acceptance.GetLastKeptEpoch())

	for name, test := range map[string]struct {
		chain       *Chain
		expectedErr error
	}{
		"whole chain":             {chain, nil},
		"only the omitted epochs": {chain.copyPrefix(offset), nil},
		"void recent epochs":      {appendReplacements(t, chain.copyPrefix(offset), "void", 2), nil},
		"missing epoch":           {chain.copyPrefix(offset - 1), ErrEpochsMissing},
		"other omitted epoch":     {appendReplacements(t, chain.copyPrefix(offset-1), "void", 2), errOtherEpochs},
		"retired signers":         {appendReplacements(t, chain, "later", 1), ErrRetiredSigners},
	} {
		next, err := test.chain.AcceptLoss(encoded, 0)
		require.ErrorIs(t, err, test.expectedErr, name)
		if err != nil {
			require.Same(t, test.chain, next, name)
			continue
		}
		require.True(t, next.HasKeptEpochs(), name)
		require.True(t, slices.EqualFunc(chain.EncodedCertificates, next.EncodedCertificates, bytes.Equal), name)
	}

	// A valid digest of another prefix needs other signatures.
	acceptance.EpochOffset, acceptance.OmittedEpochsDigest, acceptance.EpochCertificates = 1, chain.prefixDigests[1][:], nil
	_, err := chain.copyPrefix(1).AcceptLoss(acceptance.Encode(), 0)
	require.ErrorContains(t, err, "loss acceptance of generation 1")
}

func TestRestoredAcceptanceVerifiesNoNoteUntilItIsProven(t *testing.T) {
	chain := getLongChain(t).copyPrefix(40)
	valid, forged := draftSignedAcceptance(t, chain), draftSignedAcceptance(t, chain)
	forged.Size++
	void := appendReplacements(t, chain.copyPrefix(10), "void", 30)
	for name, test := range map[string]struct {
		acceptance *checkpoint.LossAcceptance
		source     *Chain
	}{"valid": {valid, chain}, "forged": {forged, chain}, "void epochs": {valid, void}} {
		restored, err := newChain(t).RestoreAcceptance(test.acceptance.Encode(), 0)
		require.NoError(t, err, name)
		require.EqualValues(t, 1, restored.GetGeneration(), name)
		_, err = restored.VerifyNote(signNote(restored, checkpoint.Checkpoint{Generation: 1}))
		require.ErrorContains(t, err, "not proven", name)
		_, err = restored.VerifySnapshotNote(signNote(restored, checkpoint.Checkpoint{}))
		require.Error(t, err, name)

		restored, err = restored.Extend(0, test.source.EncodedCertificates)
		require.Equal(t, name == "valid", err == nil, "%s: %v", name, err)
		require.Equal(t, name == "valid", restored.HasKeptEpochs(), name)
		_, err = restored.VerifyNote(signNote(restored, checkpoint.Checkpoint{Generation: 1}))
		require.Equal(t, name == "valid", err == nil, "%s: %v", name, err)
	}
}

func TestExtensionsOfOneChainShareNoMemory(t *testing.T) {
	common, err := newChain(t).Extend(0, getLongChain(t).EncodedCertificates[:5])
	require.NoError(t, err)
	first := appendReplacements(t, common, "first", 1)
	expected := first.ListEpochDigests(0, 6)
	appendReplacements(t, common, "second", 1)
	require.Equal(t, expected, first.ListEpochDigests(0, 6))
}
