package batch

import (
	"regexp"
	"strings"
)

// otherMonthPattern has the ASCII month abbreviations that monthPattern lacks, from the Unicode CLDR data of 37
// languages in Latin script.
const otherMonthPattern = `(?:` +
	`abe|abu|ag|aga|agu|aib|api|ara|avg|avq|awst|aww|aza|beal|chw|chwef|cze|dek|dets|dhj|dis|dub|ean|ebr|eka|eki|elo|eph|` +
	`eyl|feabh|febr|fra|gor|gorff|gru|gush|haz|helmi|huhti|hul|hun|hyd|ian|ion|ira|iul|iun|iyl|iyn|jaan|joulu|juli|juni|` +
	`juny|juuli|juuni|kas|kol|korr|kwi|led|lip|lis|loka|lul|lut|maalis|mac|maig|maijs|maio|marras|marts|mas|maw|medi|meh|` +
	`meith|mej|mey|nis|nob|noll|noy|oca|ogo|ots|peb|pri|pro|qer|rhag|ruj|samh|sen|shk|sht|sie|sij|srp|stu|sty|svi|syys|` +
	`szept|tach|tammi|tem|tet|touko|tra|urr|urt|uzt|veebr|velj|wrz|xan|xul|yan)\.?`

var (
	localDateIDPattern = compileDateIDPattern(otherMonthPattern)
	romanDateIDPattern = regexp.MustCompile(`^(?:(?:I{1,3}|IV|VI{0,3}|IX|XI{0,2})\.[0-9]{2}|[0-9]{1,2}\.[IVX]{1,4})$`)
	// wordIDPattern matches the Booleans of every language whose words for them are valid IDs.
	wordIDPattern = regexp.MustCompile(`^[A-Za-z]{2,10}$`)
)

func compileDateIDPattern(month string) *regexp.Regexp {
	return regexp.MustCompile(`(?i)^(?:[0-9]{1,2}[-.]` + month + `(?:[-.](?:[0-9]{2}){1,2})?|` + month + `[-.][0-9]{2})$`)
}

// isLocalDateID exempts upper-case prefixes such as PRO-27, because no spreadsheet writes a month name that way.
func isLocalDateID(id string) bool {
	return romanDateIDPattern.MatchString(id) || id != strings.ToUpper(id) && localDateIDPattern.MatchString(id)
}

// listCaseVariants returns the common notations of word, if it could be a Boolean.
func listCaseVariants(word string) []string {
	if !wordIDPattern.MatchString(word) {
		return nil
	}
	upperCase, lowerCase := strings.ToUpper(word), strings.ToLower(word)
	return []string{upperCase, lowerCase, upperCase[:1] + lowerCase[1:]}
}
