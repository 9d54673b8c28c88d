package verify

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
)

func TestVerifiedEpochsAreNotCheckedAgain(t *testing.T) {
	f := newFixture(t, 1)
	countAllocations := func() float64 {
		result := f.newResult(exampleAbort, 9)
		return testing.AllocsPerRun(10, func() { require.NoError(t, f.verifier.VerifyResult(&result)) })
	}
	f.replaceKey(0, 9)
	expected := countAllocations()
	for epoch := range 100 {
		f.replaceKey(epoch%9, 9)
	}
	// The check of one epoch takes over 10 allocations.
	require.Less(t, countAllocations(), expected+100)
}

func TestAdoptedEpochsAreNotCheckedAndExcuseNoOthers(t *testing.T) {
	f := newFixture(t, 1)
	genesis := f.membership
	// Too few have signed, so only the adoption can make the result valid.
	f.replaceKey(0, 8)
	result := f.newResult(exampleAbort, 9)
	require.Error(t, f.verifier.VerifyResult(&result))
	f.verifier.AdoptEpochs(result.Certificate.Epochs, []*cluster.Membership{genesis, f.membership})
	require.NoError(t, f.verifier.VerifyResult(&result))

	result.Certificate.Epochs = slices.Clone(result.Certificate.Epochs)
	result.Certificate.Epochs[0].Index++
	require.ErrorContains(t, f.verifier.VerifyResult(&result), "epochs[0]")
}

func TestVerifiedEpochsExcuseNoChangeInPlace(t *testing.T) {
	for name, edit := range map[string]func(*Certificate){
		"version":    func(c *Certificate) { c.Version++ },
		"record":     func(c *Certificate) { c.Record[5] ^= 1 },
		"index":      func(c *Certificate) { c.Index++ },
		"proof":      func(c *Certificate) { c.InclusionProof[0][0] ^= 1 },
		"checkpoint": func(c *Certificate) { c.Checkpoint = c.Checkpoint[:len(c.Checkpoint)/2] },
	} {
		f := newFixture(t, 1)
		f.replaceKey(0, 9)
		f.replaceKey(1, 9)
		result := f.newResult(exampleAbort, 9)
		require.NoError(t, f.verifier.VerifyResult(&result))
		edit(&result.Certificate.Epochs[0])
		require.ErrorContains(t, f.verifier.VerifyResult(&result), "epochs[0]", name)
	}
}
