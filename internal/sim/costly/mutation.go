package costly

import (
	"cmp"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/jsonbound"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// documentTypes holds, by field name, the Go type to which a receiver decodes the JSON of that field.
var documentTypes = map[protoreflect.Name]reflect.Type{
	"epoch_certificates": reflect.TypeFor[verify.Certificate](), "bundle": reflect.TypeFor[verify.AuditBundle](),
	"loss_acceptance": reflect.TypeFor[checkpoint.LossAcceptance](), "proposed_loss_acceptance": reflect.TypeFor[checkpoint.LossAcceptance](),
	"accusation": reflect.TypeFor[record.Evidence](), "command": reflect.TypeFor[record.AdminCommand](),
	"status": reflect.TypeFor[record.Status](), "claim": reflect.TypeFor[claim.Claim](),
}

var jsonPatterns = []Text{
	{Prefix: "[", Unit: "{},", Suffix: "{}]"}, {Prefix: "[", Unit: "0,", Suffix: "0]"}, {Prefix: "[", Unit: `"",`, Suffix: `""]`},
	{Prefix: "[", Unit: "null,", Suffix: "null]"}, {Prefix: `{"a":[`, Unit: "0,", Suffix: "0]}"}, {Prefix: `{"a":[`, Unit: `{"b":0,"a":0},`, Suffix: "0]}"},
	{Prefix: "{", Unit: `"#":0,`, Suffix: `"":0}`}, {Unit: `{"a":`, Middle: "0", Closer: `,"":0}`}, {Unit: "[", Closer: "]"},
	{Prefix: `"`, Unit: "AAAA", Suffix: `"`}, {Prefix: `"`, Unit: `\u0000`, Suffix: `"`}, {Prefix: `"`, Unit: `\n`, Suffix: `"`},
	{Prefix: `{"a":[`, Unit: buildObject(1) + ",", Suffix: "0]}"}, {Prefix: `{"a":[`, Unit: buildObject(20) + ",", Suffix: "0]}"},
	{Prefix: "1", Unit: "0"}, {Prefix: "0.", Unit: "9"}, {Unit: " ", Suffix: "null"}, {Prefix: "null", Unit: `,"#":0`},
}

// buildObject returns an object with the most members, whose names have at least nameBytes.
func buildObject(nameBytes int) string {
	return string(Text{Prefix: "{", Unit: `"` + strings.Repeat("a", nameBytes-1) + `#":0,`, Count: jsonbound.MaxMemberCount - 1, Suffix: `"":0}`}.encodeText())
}

var plainPatterns = []Text{
	{Unit: "\x00"}, {Unit: "a"}, {Unit: "\n"}, {Unit: "é"}, {Unit: "a", Suffix: "\n\n"}, {Prefix: "a\n", Unit: "0", Suffix: "\n\n"},
}

// Mutate returns a variation of fields, which it leaves unchanged.
func Mutate(random *rand.Rand, fields []Field, descriptor protoreflect.MessageDescriptor) []Field {
	fields = slices.Clone(fields)
	declarations := descriptor.Fields()
	if len(fields) == 0 || random.IntN(5) == 0 {
		added := Field{Count: 1}
		if index := random.IntN(declarations.Len() + 1); index < declarations.Len() {
			added.Name = string(declarations.Get(index).Name())
		}
		return append(fields, added.mutateValue(random, declarations.ByName(protoreflect.Name(added.Name))))
	}
	index := random.IntN(len(fields))
	declared := declarations.ByName(protoreflect.Name(fields[index].Name))
	switch choice := random.IntN(16); {
	case choice == 0:
		return slices.Delete(fields, index, index+1)
	case choice == 1 || choice < 8 && declared != nil && declared.IsList():
		fields[index].Count = drawCount(random, fields[index].Count, getBound(declared, wire.E_MaxElements))
	default:
		fields[index] = fields[index].mutateValue(random, declared)
	}
	return fields
}

func (f Field) mutateValue(random *rand.Rand, declared protoreflect.FieldDescriptor) Field {
	switch {
	case declared != nil && findNestedType(declared) != nil:
		f.Fields = Mutate(random, f.Fields, findNestedType(declared))
	case declared != nil && declared.Kind() != protoreflect.BytesKind && declared.Kind() != protoreflect.StringKind:
		f.Number = math.MaxUint64 >> random.IntN(65)
	default:
		if count := f.Text.Count; count == 0 || random.IntN(2) == 0 {
			f.Text = drawText(random, declared)
			f.Text.Count = count
		}
		limit := (getBound(declared, wire.E_MaxBytes) - len(f.Text.Prefix+f.Text.Middle+f.Text.Suffix)) / len(f.Text.Unit+f.Text.Closer)
		if random.IntN(2) == 0 {
			limit = min(limit, getBound(declared, wire.E_MaxJsonValues)/(1+random.IntN(3))-16)
		}
		f.Text.Count = drawCount(random, f.Text.Count, max(1, limit))
	}
	return f
}

// getBound returns a large value for a field that is unknown or lacks option.
func getBound(declared protoreflect.FieldDescriptor, option protoreflect.ExtensionType) int {
	const unbounded = 1 << 20
	if declared == nil {
		return unbounded
	}
	return cmp.Or(wire.GetBound(declared, option), unbounded)
}

// drawCount returns limit, a count near current, or one of any magnitude up to twice limit.
func drawCount(random *rand.Rand, current, limit int) int {
	switch random.IntN(3) {
	case 0:
		return limit
	case 1:
		return min(2*limit, 1+int(float64(current)*math.Exp(random.NormFloat64()/4)))
	}
	return int(math.Pow(float64(2*limit), random.Float64()))
}

// drawText puts a pattern at a random member of the field's document type, if it has one.
func drawText(random *rand.Rand, declared protoreflect.FieldDescriptor) Text {
	if declared == nil || documentTypes[declared.Name()] == nil {
		return plainPatterns[random.IntN(len(plainPatterns))]
	}
	var prefix, suffix string
	for current := documentTypes[declared.Name()]; current != nil; {
		switch {
		case current.Kind() == reflect.Pointer:
			current = current.Elem()
		case current.Kind() == reflect.Slice && current.Elem().Kind() == reflect.Struct && random.IntN(2) == 0:
			prefix, suffix, current = prefix+"[", "]"+suffix, current.Elem()
		case current.Kind() == reflect.Struct && current.NumField() > 0:
			member := current.Field(random.IntN(current.NumField()))
			if name, _, _ := strings.Cut(member.Tag.Get("json"), ","); name != "" {
				prefix, suffix = prefix+`{"`+name+`":`, "}"+suffix
			}
			if current = member.Type; !member.IsExported() {
				current = nil
			}
		default:
			current = nil
		}
	}
	text := jsonPatterns[random.IntN(len(jsonPatterns))]
	text.Prefix, text.Suffix = prefix+text.Prefix, text.Suffix+suffix
	return text
}
