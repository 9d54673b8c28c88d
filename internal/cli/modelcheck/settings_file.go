package modelcheck

import (
	"errors"
	"maps"
	"os"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/protocol/textdecoding"
)

// settingsFile is a model.json with changes.
type settingsFile struct {
	members map[string]jsontext.Value
	// changes has a nil value for a removed key.
	changes map[string]any
	// settings are those of the latest trial.
	settings model.Settings
}

func readSettingsFile(path string) (*settingsFile, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file := &settingsFile{changes: map[string]any{}}
	return file, json.Unmarshal(textdecoding.DecodeBytes(data), &file.members)
}

func (f *settingsFile) encodeMembers() ([]byte, error) {
	return json.Marshal(applyChanges(f.members, f.changes), json.Deterministic(true), jsontext.WithIndent("  "))
}

func applyChanges(members map[string]jsontext.Value, changes map[string]any) map[string]any {
	merged := map[string]any{}
	for name, value := range members {
		merged[name] = value
	}
	maps.Copy(merged, changes)
	maps.DeleteFunc(merged, func(_ string, value any) bool { return value == nil })
	return merged
}

// repairSetting changes the setting that refusal concerns, and returns false if it has no further value.
func (f *settingsFile) repairSetting(refusal error) bool {
	if unexpected, isUnexpected := errors.AsType[*model.UnexpectedModelError](refusal); isUnexpected && f.changes["accepted_models"] == nil {
		f.changes["accepted_models"] = append(f.settings.AcceptedModels, unexpected.Reported)
		return true
	}
	failure, isFailure := errors.AsType[*model.EndpointError](refusal)
	if !isFailure {
		return false
	}
	switch key := failure.Setting; {
	case key == "response_format":
		return f.selectNextValue(key, model.ResponseFormats, f.settings.ResponseFormat)
	case key == "system_role":
		return f.selectNextValue(key, model.SystemRoles, f.settings.SystemRole)
	case key == "stream":
		f.changes[key] = !f.settings.Stream
	case key == "temperature":
		f.changes[key] = nil
	case key == "stream_options":
		f.changeExtraBody(key, jsontext.Value("null"))
	case key == "max_completion_tokens" && f.settings.MaxCompletionTokens > 0:
		f.changes[key] = nil
		f.changeExtraBody("max_tokens", f.settings.MaxCompletionTokens)
	case key == "max_completion_tokens" && f.settings.ExtraBody["max_tokens"] != nil:
		f.changes[key] = f.settings.ExtraBody["max_tokens"]
		f.changeExtraBody("max_tokens", nil)
	default:
		return false
	}
	return true
}

func (f *settingsFile) changeExtraBody(name string, value any) {
	f.changes["extra_body"] = applyChanges(f.settings.ExtraBody, map[string]any{name: value})
}

func (f *settingsFile) selectNextValue(key string, values []string, current string) bool {
	remaining := values[slices.Index(values, current)+1:]
	if len(remaining) > 0 {
		f.changes[key] = remaining[0]
	}
	return len(remaining) > 0
}
