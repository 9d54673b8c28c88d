package jsonbound

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckCountsValuesOutsideStrings(t *testing.T) {
	document := []byte(`{"a,[{\"":[1,"\\",3],"b":"]]"}`)
	valueCount, err := Check(document, 6)
	require.NoError(t, err)
	require.Equal(t, 6, valueCount)
	_, err = Check(document, 5)
	require.ErrorContains(t, err, "more than 5 values")
}

func TestCheckLimitsDepth(t *testing.T) {
	for depth, isValid := range map[int]bool{MaxDepth: true, MaxDepth + 1: false} {
		_, err := Check([]byte(strings.Repeat(`["]",`, depth)+"0"+strings.Repeat("]", depth)), 1000)
		require.Equal(t, isValid, err == nil, "depth %d", depth)
	}
}

func TestUnmarshalLimitsDecodedSize(t *testing.T) {
	var target struct{ Rows []struct{ A, B, C, D string } }
	encodeRows := func(row string) []byte { return []byte(`{"Rows":[` + strings.Repeat(row+",", 9999) + row + `]}`) }
	require.NoError(t, Unmarshal(encodeRows(`{"A":"first","B":"second","C":"third","D":"fourth"}`), &target))
	require.Equal(t, "fourth", target.Rows[9999].D)
	require.ErrorContains(t, Unmarshal(encodeRows(`{}`), &target), "decodes to more than")
}

func TestCheckLimitsTheMembersOfEachObject(t *testing.T) {
	for memberCount, isValid := range map[int]bool{MaxMemberCount: true, MaxMemberCount + 1: false} {
		_, err := Check([]byte("{"+strings.Repeat(`"a":{"b":0},`, memberCount-1)+`"c":0}`), 1000)
		require.Equal(t, isValid, err == nil, "%d members", memberCount)
	}
}
