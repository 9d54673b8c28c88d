package block_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestParentsDigestLeavesTheReportDecodable(t *testing.T) {
	digest := block.ParentsDigest{1, 2, 3}
	// The digest makes the length of some of these reports one byte longer.
	for versionLength := range 130 {
		report := &wire.Report{WindowWatermark: 7, SoftwareVersion: strings.Repeat("v", versionLength)}
		item := wire.Encode(&wire.Item{Kind: &wire.Item_Report{Report: report}})
		extended := block.AppendParentsDigest(item, digest)
		require.Zero(t, (&block.Block{Items: [][]byte{item}}).GetParentsDigest())
		require.Equal(t, digest, (&block.Block{Items: [][]byte{{}, extended}}).GetParentsDigest())
		require.Equal(t, report.SoftwareVersion, new(wire.ItemDecoder).DecodeItem(extended).GetReport().GetSoftwareVersion())
		for length := range extended {
			require.Zero(t, (&block.Block{Items: [][]byte{extended[:length]}}).GetParentsDigest())
		}
	}
	require.Empty(t, block.AppendParentsDigest([]byte{}, digest))
}
