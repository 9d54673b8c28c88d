package console_test

import (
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
