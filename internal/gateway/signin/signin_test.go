package signin

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
)

func loadDocument(t *testing.T, document string) (*Config, error) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, ConfigFileName), []byte(document), 0o600))
	return LoadConfig(directory)
}

const documentPrefix = `{"issuer": "https://id.example.com", "client_id": "quorate", "groups": `

func TestInvalidConfigNamesItsCause(t *testing.T) {
	for document, expected := range map[string]string{
		`{"issuer": "http://id.example.com"}`:                                      "must be an https:// URL",
		`{"issuer": "https://id.example.com"}`:                                     "client_id",
		documentPrefix + `{}}`:                                                     "at least one group",
		documentPrefix + `{"a": {"scopes": ["write"]}}}`:                           `group "a": scope "write"`,
		documentPrefix + `{"a": {"scopes": ["resolve"], "max_payout": 5}}}`:        `"max_payout"`,
		documentPrefix + `{"a": {"scopes": ["resolve"], "max_payout_cents": -1}}}`: "negative",
		documentPrefix + `{"a": {"scopes": ["read"], "max_payout_cents": 1}}}`:     "no effect",
	} {
		_, err := loadDocument(t, document)
		require.ErrorContains(t, err, expected)
	}
}

func TestNoCombinationOfGroupsLiftsALimit(t *testing.T) {
	config, err := loadDocument(t, documentPrefix+`{
		"readers": {"scopes": ["read"]}, "intake": {"scopes": ["submit"]}, "managers": {"scopes": ["resolve"]},
		"trainees": {"scopes": ["resolve"], "max_payout_cents": 0}, "seniors": {"scopes": ["resolve"], "max_payout_cents": 900}}}`)
	require.NoError(t, err)
	for groups, expected := range map[string]string{
		"unknown": "[]", "readers": "[read]", "trainees readers": "[read resolve] 0", "seniors trainees": "[resolve] 900",
		"seniors managers": "[resolve]", "seniors intake": "[resolve submit] 900",
	} {
		var groupsClaim []any
		for name := range strings.FieldsSeq(groups) {
			groupsClaim = append(groupsClaim, name)
		}
		scopes, limit := config.combineGrants(groupsClaim)
		actual := fmt.Sprint(scopes)
		if limit != nil {
			actual += fmt.Sprint(" ", *limit)
		}
		require.Equal(t, expected, actual, groups)
	}
}

func TestEveryUserHasADistinctValidName(t *testing.T) {
	escaped, longName := formatTokenName("o'brien@example.com"), strings.Repeat("a", 60)
	require.Regexp(t, `^oidc\.o_brien@example\.com--[0-9a-f]{16}$`, escaped)
	userNames := []string{"default", "o'brien@example.com", "o+brien@example.com", "o_brien@example.com", escaped[len("oidc."):], longName + "1", longName + "2", "李", "王", `a {"max_payout_cents":1}`}
	names := map[string]bool{"default": true}
	for _, userName := range userNames {
		name := formatTokenName(userName)
		require.NoError(t, claim.ValidateTokenName(name))
		require.False(t, names[name], name)
		names[name] = true
	}
}

func TestUnverifiedAddressIsNoName(t *testing.T) {
	config := Config{NameClaim: "email"}
	require.Equal(t, "oidc.a@example.com", config.getTokenName(map[string]any{"email": "a@example.com"}, "17"))
	require.Regexp(t, `^oidc\.17--[0-9a-f]{16}$`, config.getTokenName(map[string]any{"email": "a@example.com", "email_verified": false}, "17"))
	require.Regexp(t, `^oidc\.17--[0-9a-f]{16}$`, config.getTokenName(nil, "17"))
}
