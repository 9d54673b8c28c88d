package batch

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var (
	// A single ".0" is how data frames write a whole number. Two decimals are
	// rejected, because "4825.00" suggests dollars.
	integerPattern = regexp.MustCompile(`^([0-9]+)(?:[.,]0)?$`)
	groupedPattern = regexp.MustCompile(`^[1-9][0-9]{0,2}(?:(?:,[0-9]{3})+|(?:\.[0-9]{3})+|(?:[\p{Zs}'’][0-9]{3})+)$`)
	nonDigits      = regexp.MustCompile(`[^0-9]`)

	// errorValuePattern matches #NAME?, #DIV/0!, #N/A and Err:510 in any language, and the ### of an overflowing cell.
	errorValuePattern = regexp.MustCompile(`^\s*(?:#[¿¡]?\p{Lu}[\p{Lu}0-9./_]*[!?]|#\p{Lu}[./]\p{Lu}\.?|#NV|#{2,}|(?:Err|Fehler) ?:[0-9]{3})\s*$`)

	// timeSuffixPattern matches a time of day without a zone, or midnight UTC.
	// Any other zone could change the date.
	timeSuffixPattern = regexp.MustCompile(`(?i)[T ](?:00:00:00(?:\.0+)?(?:Z|\+00:00)|[0-9]{1,2}:[0-9]{2}(?::[0-9]{2}(?:\.[0-9]+)?)?(?: ?[AP]M)?)$`)
	dateSeparators    = regexp.MustCompile(`[-/., ]+`)
)

// The layouts apply after every separator was replaced by a space.
var (
	unambiguousLayouts = []string{"2006 1 2", "20060102", "2 Jan 2006", "2 January 2006", "Jan 2 2006", "January 2 2006"}
	orderedLayouts     = map[string][]string{
		"dmy": {"2 1 2006", "2 1 06", "2 Jan 06"},
		"mdy": {"1 2 2006", "1 2 06", "Jan 2 06", "2 Jan 06"},
	}
)

func parseText(cell string, _ *ReadOptions) (string, error) {
	if errorValuePattern.MatchString(cell) {
		return "", fmt.Errorf("%.32q is a spreadsheet's error value; a text that starts with =, +, - or @ is taken for a formula, so restore it and save its column as text", cell)
	}
	return cell, nil
}

func parseAttempt(cell string, _ *ReadOptions) (int, error) {
	if cell == "" {
		return 1, nil
	}
	if match := integerPattern.FindStringSubmatch(cell); match != nil {
		if attempt, err := strconv.Atoi(match[1]); err == nil {
			return attempt, nil
		}
	}
	return 0, fmt.Errorf("%.32q is not a positive integer", cell)
}

func parseCents(cell string, options *ReadOptions) (int64, error) {
	var digits string
	switch match := integerPattern.FindStringSubmatch(cell); {
	case match != nil:
		digits = match[1]
	case !groupedPattern.MatchString(cell):
		return 0, fmt.Errorf("%.32q is not a non-negative whole number of cents; write $4,825.00 as 482500", cell)
	case strings.Count(cell, ",")+strings.Count(cell, ".") == 1 && (options.ThousandsSeparator == "" || !strings.Contains(cell, options.ThousandsSeparator)):
		return 0, fmt.Errorf("%.32q is ambiguous, because its separator may be a decimal mark; remove the separator or pass --thousands-separator", cell)
	default:
		digits = nonDigits.ReplaceAllString(cell, "")
	}
	cents, err := strconv.ParseInt(digits, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%.32q overflows a 64-bit integer", cell)
	}
	return cents, nil
}

// parseDate returns cell in the format YYYY-MM-DD. It decides from the cell and
// options alone: inferring the order from other rows would make a claim's
// content depend on the rest of the file.
func parseDate(cell string, options *ReadOptions) (string, error) {
	if _, err := time.Parse(time.DateOnly, cell); err == nil {
		return cell, nil
	}
	text := strings.TrimSpace(dateSeparators.ReplaceAllString(timeSuffixPattern.ReplaceAllString(cell, ""), " "))
	if date := matchLayouts(text, unambiguousLayouts); date != "" {
		return date, nil
	}
	if options.DateOrder != "" {
		if date := matchLayouts(text, orderedLayouts[options.DateOrder]); date != "" {
			return date, nil
		}
		return "", fmt.Errorf("%.32q is not a calendar date in the order %s or YYYY-MM-DD", cell, options.DateOrder)
	}
	dayFirst, monthFirst := matchLayouts(text, orderedLayouts["dmy"]), matchLayouts(text, orderedLayouts["mdy"])
	if dayFirst == "" && monthFirst == "" {
		return "", fmt.Errorf("%.32q is not a calendar date; use the format YYYY-MM-DD", cell)
	}
	hasFullYear := len(text)-strings.LastIndexByte(text, ' ')-1 == len("2006")
	if !hasFullYear || (dayFirst != "" && monthFirst != "" && dayFirst != monthFirst) {
		return "", fmt.Errorf("%.32q is ambiguous; use the format YYYY-MM-DD, or pass --date-order dmy or mdy", cell)
	}
	return max(dayFirst, monthFirst), nil
}

// matchLayouts returns "" if no layout matches text.
func matchLayouts(text string, layouts []string) string {
	for _, layout := range layouts {
		if date, err := time.Parse(layout, text); err == nil {
			return date.Format(time.DateOnly)
		}
	}
	return ""
}
