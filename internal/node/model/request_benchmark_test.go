package model

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
)

// BenchmarkPrepareRequest estimates the charge of a call on a claim of 1 KB, and encodes its request.
func BenchmarkPrepareRequest(b *testing.B) {
	settings, err := ParseSettings([]byte(`{"version":1,"base_url":"https://model.example/v1","model":"m","prompt_version":"v1"}`))
	require.NoError(b, err)
	asked, err := newEndpoint(&configuration{Settings: settings, promptTemplate: defaultPromptTemplate}, nil, false)
	require.NoError(b, err)
	call := Call{Claim: new(*subject), Policy: checker.GetDefaultPolicy()}
	call.Claim.Narrative = strings.Repeat("The invoice agrees with the photographs. ", 25)
	instructions, err := asked.getPrompt(call.Policy)
	require.NoError(b, err)
	b.ReportAllocs()
	for b.Loop() {
		asked.estimateCharge(call)
		_, err = asked.encodeRequest(chatRequest{instructions: instructions.text, subject: call.Claim, replySchema: instructions.replySchema})
	}
	require.NoError(b, err)
}
