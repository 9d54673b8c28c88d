package display

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

func TestNoteCannotReorderOrHideTerminalOutput(t *testing.T) {
	var output strings.Builder
	resolution := &record.Resolution{Note: "$\u202e1004\u2069\u200f\u2028\u009b\x1b[8m\r\b\U000e0041"}
	require.NoError(t, WriteResolution(&output, &verify.Event{Record: record.Entry{Resolution: resolution}}))
	require.Contains(t, output.String(), `$\u202e1004\u2069\u200f\u2028\u009b\x1b[8m\r\b\U000e0041`)
}
