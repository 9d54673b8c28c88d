package console_test

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// A click misses a button that moves after the pointer is aimed at it.
func TestALateTimelineMovesNoDownloadButtonInBrowser(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 1)
	s.decideClaim("LOWER", claim.SemanticCommit)
	released := make(chan struct{})
	s.interceptors.Store("/v1/claims/LOWER/timeline", interceptor(func(writer http.ResponseWriter, forward func(http.ResponseWriter)) {
		select {
		case <-released:
			forward(writer)
		case <-t.Context().Done():
		}
	}))
	s.submitForm("#sign-in", s.cluster.Token)
	s.submitForm("#search", "LOWER")
	s.waitForScript(`document.querySelector("#certificate button") !== null && document.querySelector("#health").textContent !== ""`)
	center := s.scrollToElement("#certificate button")
	close(released)
	s.waitForScript(`document.querySelector("#timeline table") !== null`)
	require.Equal(t, true, s.evaluateScript(fmt.Sprintf(`document.elementFromPoint(%f, %f).matches("#certificate button")`, center[0], center[1])))
}

// Chromium returns an empty text for a response that exceeds its longest string, which about 3.5 million claims do.
func TestALargeCSVIsSavedWholeInBrowser(t *testing.T) {
	selection.SkipUnlessSelected(t)
	const chunkBytes, chunkCount = 1 << 20, 513
	s := startSession(t, 1)
	s.submitForm("#sign-in", s.cluster.Token)
	s.evaluateScript(`location.hash = "#/reports"`)
	s.waitForScript(`document.querySelector("#download-csv") !== null && document.querySelector("#health").textContent !== ""`)
	s.interceptors.Store("/v1/reports/claims", interceptor(func(writer http.ResponseWriter, _ func(http.ResponseWriter)) {
		chunk := bytes.Repeat([]byte("a"), chunkBytes)
		for range chunkCount {
			_, _ = writer.Write(chunk)
		}
	}))
	byteCount := len(s.downloadFile("#download-csv"))
	require.Equal(t, chunkBytes*chunkCount, byteCount)
}
