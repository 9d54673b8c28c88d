package model

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/net/http/httpguts"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/protocol/textdecoding"
)

// SettingsVersion is the value of Settings.Version.
const SettingsVersion = 1

const (
	// maxModelNameBytes bounds the name that every vote carries.
	maxModelNameBytes = 256
	// MinContextTokens is the minimum of Settings.ContextTokens.
	MinContextTokens = 512
)

// The values of Settings.ResponseFormat.
const (
	formatStrictSchema = "json_schema"
	formatSchema       = "json_schema_non_strict"
	formatObject       = "json_object"
	formatNone         = "none"
)

// ResponseFormats is ordered from the strongest constraint on the reply to the weakest.
var ResponseFormats = []string{formatStrictSchema, formatSchema, formatObject, formatNone}

const roleUser = "user"

// SystemRoles lists the values of Settings.SystemRole, starting with the default.
var SystemRoles = []string{"system", "developer", roleUser}

// configurableBodyMembers lists the members of a request that have a setting of the same name.
var configurableBodyMembers = []string{"model", "temperature", "max_completion_tokens", "response_format", "stream"}

var (
	promptVersionPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)
	variableNamePattern  = regexp.MustCompile(`^[A-Z_][A-Z0-9_]*$`)
	apiKeyPattern        = regexp.MustCompile(`^[!-~]+$`)
)

// Settings is the content of a node's model.json. A relative path in it is
// relative to the directory of that file.
type Settings struct {
	Version int `json:"version"`
	// BaseURL is the endpoint without the suffix /chat/completions.
	BaseURL string `json:"base_url"`
	Model   string `json:"model"`
	// AcceptedModels lists further names that a response may give, if Model is an alias or a deployment.
	AcceptedModels []string `json:"accepted_models,omitempty"`
	// Temperature is omitted from requests if nil, as some reasoning models require.
	Temperature *float64 `json:"temperature,omitzero"`
	// MaxCompletionTokens is omitted from requests if 0.
	MaxCompletionTokens int64 `json:"max_completion_tokens,omitzero"`
	// PromptVersion is signed into every vote, so that calibration sees a prompt update.
	PromptVersion string `json:"prompt_version"`
	// PromptFile is a text/template for the system message; empty selects the built-in template.
	PromptFile string `json:"prompt_file,omitzero"`
	APIKeyFile string `json:"api_key_file,omitzero"`
	// APIKeyVariable is the name of the environment variable that holds the key.
	APIKeyVariable string `json:"api_key_env,omitzero"`
	// APIKeyHeader names a header that carries the bare key, in place of "Authorization: Bearer".
	APIKeyHeader string `json:"api_key_header,omitzero"`
	// Headers, Query and ExtraBody are added to every request.
	Headers        map[string]string         `json:"headers,omitempty"`
	Query          map[string]string         `json:"query,omitempty"`
	ExtraBody      map[string]jsontext.Value `json:"extra_body,omitempty"`
	ResponseFormat string                    `json:"response_format,omitzero"`
	// Stream requests the reply as server-sent events. It is off by default because some providers refuse
	// it or then omit the usage. Turn it on if the server requires it, or if a proxy closes idle
	// connections (journal/provider-proxies.md).
	Stream bool `json:"stream,omitzero"`
	// SystemRole is the role of the message with the instructions.
	SystemRole string `json:"system_role,omitzero"`
	// TokenAccounting is what the provider charges to tokens_per_minute.
	TokenAccounting string `json:"token_accounting,omitzero"`
	CallSettings
	// AllowPlainHTTP permits an http:// URL that is not on loopback. It is off by
	// default because claims and the key then cross the network unencrypted.
	AllowPlainHTTP bool `json:"allow_plain_http,omitzero"`
	retiredSettings
}

// configuration is Settings with the contents of the files that it references.
type configuration struct {
	Settings
	promptTemplate string
	apiKey         string
}

// ParseSettings decodes and validates the content of model.json. It reads no file.
func ParseSettings(data []byte) (Settings, error) {
	settings := Settings{ResponseFormat: formatStrictSchema, SystemRole: SystemRoles[0]}
	err := json.Unmarshal(textdecoding.DecodeBytes(data), &settings, json.RejectUnknownMembers(true))
	settings.retiredSettings = retiredSettings{}
	return settings, cmp.Or(err, settings.validateFields())
}

// GetEffectiveTemperature returns Temperature or, if that is nil, 1, at which an endpoint samples by default.
func (s *Settings) GetEffectiveTemperature() float64 { return *cmp.Or(s.Temperature, new(1.0)) }

// retiredSettings has the keys of earlier releases. They have no effect, and must not stop an upgraded node.
type retiredSettings struct {
	Hedging               string  `json:"hedging,omitzero"`
	CallsPerBallot        float64 `json:"calls_per_ballot,omitzero"`
	StopAtDecision        bool    `json:"stop_at_decision,omitzero"`
	MaxRetries            int     `json:"max_retries,omitzero"`
	InitialAdmissionLimit int     `json:"initial_admission_limit,omitzero"`
}

func loadConfiguration(path string) (*configuration, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	settings, err := ParseSettings(data)
	if err != nil {
		return nil, err
	}
	return completeConfiguration(path, settings)
}

func completeConfiguration(path string, settings Settings) (config *configuration, err error) {
	config = &configuration{Settings: settings, promptTemplate: defaultPromptTemplate}
	if config.PromptFile != "" {
		text, err := os.ReadFile(resolvePath(path, config.PromptFile))
		if err != nil {
			return nil, fmt.Errorf("prompt_file: %w", err)
		}
		config.promptTemplate = string(textdecoding.DecodeBytes(text))
	}
	config.apiKey, err = config.readAPIKey(path)
	return config, err
}

func resolvePath(settingsPath, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(settingsPath), path)
}

func (s *Settings) validateFields() error {
	switch {
	case s.Version != SettingsVersion:
		return fmt.Errorf("version must be %d, got %d", SettingsVersion, s.Version)
	case s.Model == "":
		return errors.New("model is required")
	case s.Temperature != nil && (*s.Temperature < 0 || *s.Temperature > 2):
		return fmt.Errorf("temperature must be between 0 and 2, got %v", *s.Temperature)
	case s.MaxCompletionTokens < 0:
		return fmt.Errorf("max_completion_tokens must not be negative, got %d", s.MaxCompletionTokens)
	case !promptVersionPattern.MatchString(s.PromptVersion):
		return fmt.Errorf("prompt_version must match %s, got %q", promptVersionPattern, s.PromptVersion)
	case len(s.Model) > maxModelNameBytes:
		return fmt.Errorf("model must have at most %d bytes, got %d", maxModelNameBytes, len(s.Model))
	case !slices.Contains(ResponseFormats, s.ResponseFormat):
		return fmt.Errorf("response_format must be one of %q, got %q", ResponseFormats, s.ResponseFormat)
	case !slices.Contains(SystemRoles, s.SystemRole):
		return fmt.Errorf("system_role must be one of %q, got %q", SystemRoles, s.SystemRole)
	case s.TokenAccounting != "" && !slices.Contains(tokenAccountings, s.TokenAccounting):
		return fmt.Errorf("token_accounting must be one of %q, got %q", tokenAccountings, s.TokenAccounting)
	case s.APIKeyHeader != "" && (!httpguts.ValidHeaderFieldName(s.APIKeyHeader) || s.APIKeyFile+s.APIKeyVariable == ""):
		return errors.New("api_key_header must be the name of a header, and requires api_key_file or api_key_env")
	case s.APIKeyFile != "" && s.APIKeyVariable != "":
		return errors.New("api_key_file and api_key_env are mutually exclusive")
	case s.APIKeyVariable != "" && !variableNamePattern.MatchString(s.APIKeyVariable):
		// The value is not repeated, because it may be the key itself.
		return errors.New("api_key_env must be the upper-case name of an environment variable")
	}
	return cmp.Or(s.Validate(), s.validateAdditions(), s.validateBaseURL())
}

// validateAdditions never repeats a header's value in an error, because it may be a credential.
func (s *Settings) validateAdditions() error {
	for name, value := range s.Headers {
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) || strings.EqualFold(name, "Host") && !httpguts.ValidHostHeader(value) {
			return fmt.Errorf("headers: the name or the value of %q is not valid in HTTP", name)
		}
		if strings.EqualFold(name, cmp.Or(s.APIKeyHeader, "Authorization")) {
			return fmt.Errorf("headers must not set %q; use api_key_file or api_key_env, with api_key_header", name)
		}
	}
	for name := range s.ExtraBody {
		if slices.Contains(configurableBodyMembers, name) {
			return fmt.Errorf("extra_body must not set %q; it is a top-level key of model.json", name)
		}
		if name == "messages" || name == "n" {
			return fmt.Errorf("extra_body must not set %q", name)
		}
	}
	return nil
}

// validateBaseURL never repeats the URL in an error, because it may contain a credential.
func (s *Settings) validateBaseURL() error {
	parsed, err := url.Parse(s.BaseURL)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return errors.New("base_url must be an absolute http or https URL, such as https://models.example/v1")
	}
	if parsed.User != nil || parsed.RawQuery != "" {
		return errors.New("base_url must have no credentials or query; use api_key_file or api_key_env")
	}
	address, _ := netip.ParseAddr(parsed.Hostname())
	if parsed.Scheme == "http" && !s.AllowPlainHTTP && !address.IsLoopback() && parsed.Hostname() != "localhost" {
		return errors.New("base_url would send claims unencrypted to another host; use https or set allow_plain_http")
	}
	return nil
}

// readAPIKey returns "" if s names no key.
func (s *Settings) readAPIKey(settingsPath string) (string, error) {
	var key, source string
	switch {
	case s.APIKeyFile != "":
		data, err := deployment.ReadSecret(resolvePath(settingsPath, s.APIKeyFile))
		if errors.Is(err, os.ErrNotExist) {
			// The value is not repeated, because it may be the key itself.
			return "", errors.New("api_key_file names a file that does not exist")
		}
		if err != nil {
			return "", fmt.Errorf("api_key_file: %w", err)
		}
		key, source = string(data), "api_key_file"
	case s.APIKeyVariable != "":
		key, source = os.Getenv(s.APIKeyVariable), "environment variable "+s.APIKeyVariable
	default:
		return "", nil
	}
	if key = strings.TrimSpace(string(textdecoding.DecodeBytes([]byte(key)))); !apiKeyPattern.MatchString(key) {
		return "", fmt.Errorf("%s must hold one non-empty key of printable ASCII characters", source)
	}
	return key, nil
}
