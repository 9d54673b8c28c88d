package auditbatch

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/verify"
)

func TestBatchOmitsAnAuditThatAClientWouldRefuse(t *testing.T) {
	var bundles []*verify.AuditBundle
	for _, valueCount := range []int{1, claim.MaxDeclaredFactsBytes/2 - 4, 1} {
		facts, err := claim.ParseDeclaredFacts([]byte(`{"a":[` + strings.Repeat("1,", valueCount-1) + `1]}`))
		require.NoError(t, err)
		bundles = append(bundles, &verify.AuditBundle{Claim: &claim.Claim{Terms: claim.Terms{ID: "A", DeclaredFacts: facts}}, Policy: []byte("{}")})
	}
	batch, err := Build(&wire.CompactAuditsRequest{RecordIndexes: []uint64{0, 1, 2}}, func(index uint64) (*verify.AuditBundle, error) { return bundles[index], nil })
	require.NoError(t, err)
	_, err = wire.CheckBounds(wire.Encode(batch), batch)
	require.NoError(t, err)
	for index, isIncluded := range []bool{true, false, true} {
		bundle, err := DecodeBundle(batch, index)
		require.NoError(t, err)
		require.Equal(t, isIncluded, bundle != nil, "audit %d", index)
	}
}
