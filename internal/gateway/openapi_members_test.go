package gateway

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/client/report"
	"github.com/lorvane/quorate/record"
)

// compareMembers checks recursively that schema has exactly the JSON members of goType, and requires no optional one.
func compareMembers(t *testing.T, path string, goType reflect.Type, schema *openapi3.Schema) {
	switch kind := goType.Kind(); {
	case kind == reflect.Pointer:
		compareMembers(t, path, goType.Elem(), schema)
	case kind == reflect.Slice && schema.Items != nil:
		compareMembers(t, path, goType.Elem(), schema.Items.Value)
	case kind == reflect.Struct && goType != reflect.TypeFor[time.Time]() && goType != reflect.TypeFor[record.Entry]():
		var names []string
		for _, field := range reflect.VisibleFields(goType) {
			name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
			// Every kind of event has one Go type, and only a resolution has a note.
			kindOfRecord := schema.Properties["record"]
			if name == "" || name == "-" || goType.Name() != "ExportLine" && strings.HasPrefix(name, "note") && (kindOfRecord == nil || !strings.HasSuffix(kindOfRecord.Ref, "/Resolution")) {
				continue
			}
			names = append(names, name)
			assert.False(t, strings.Contains(options, "omit") && slices.Contains(schema.Required, name), "%s.%s is optional", path, name)
			// Certificate.Epochs has the type of its parent, which is being compared already.
			if property := schema.Properties[name]; property != nil && field.Type != reflect.SliceOf(goType) {
				compareMembers(t, path+"."+name, field.Type, property.Value)
			}
		}
		assert.ElementsMatch(t, names, slices.Collect(maps.Keys(schema.Properties)), path)
	}
}

func TestOpenAPISchemasHaveEveryMember(t *testing.T) {
	document, err := openapi3.NewLoader().LoadFromData(openAPIDocument)
	require.NoError(t, err)
	type finalizationRecord struct {
		record.Finalization
		Kind string    `json:"kind"`
		Time time.Time `json:"time"`
	}
	for name, value := range map[string]any{
		"Finalization": finalizationRecord{}, "ReplicaStatus": record.ReplicaStatus{}, "History": client.History{},
		"LatestState": client.LatestState{}, "WaitingPage": client.WaitingPage{},
		"ClaimPage": report.ClaimPage{}, "PaymentReport": report.PaymentReport{}, "TokenReport": report.TokenReport{}, "ErrorReport": report.ErrorReport{},
		"SamplePage": report.SamplePage{}, "BlindClaim": client.BlindClaim{}, "Timeline": client.Timeline{},
	} {
		compareMembers(t, name, reflect.TypeOf(value), document.Components.Schemas[name].Value)
	}
}

// A page of an export contains an audit bundle, and so a claim, its votes and a decision.
func TestOpenAPIDocumentHasEveryMemberOfAnExport(t *testing.T) {
	document, err := openapi3.NewLoader().LoadFromData(openAPIDocument)
	require.NoError(t, err)
	response := document.Paths.Find("/v1/export").Get.Responses.Status(200).Value
	compareMembers(t, "page", reflect.TypeFor[client.ExportPage](), response.Content.Get("application/json").Schema.Value)
}
