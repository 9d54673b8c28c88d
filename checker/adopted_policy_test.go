package checker

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIndentationDoesNotCountForAnAdoptedPolicy(t *testing.T) {
	indented := append(bytes.Repeat([]byte(" "), MaxPolicyBytes), GetDefaultPolicy().GetDocument()...)
	policy, err := ParseAdoptedPolicy(indented)
	require.NoError(t, err)
	require.Equal(t, GetDefaultPolicy().GetDigest(), policy.GetDigest())
}
