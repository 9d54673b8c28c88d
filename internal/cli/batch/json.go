package batch

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/claim"
)

// Duplicate keys and invalid UTF-8 are left to claim.Parse, which makes them row errors.
var framingOptions = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}

// claimIDPattern extracts the claim ID from a row that is not valid JSON. Its second group matches only after a whole ID.
var claimIDPattern = regexp.MustCompile(`(?i)"claim_id"\s*:\s*"\s*([\w.~-]{1,192})(\s*"\s*(?:[,}]|$))?`)

// newObjectReader reads JSON Lines if the first object has a line of its own,
// and otherwise a sequence of multi-line objects.
func newObjectReader(input *bufio.Reader) (rowReader, error) {
	var prefix strings.Builder
	line, err := readNonBlankLine(input, &prefix)
	isLines := jsontext.Value(line).IsValid(framingOptions...)
	if err == nil && !isLines {
		// The first line of a JSON Lines file may be the invalid one.
		line, err = readNonBlankLine(input, &prefix)
		isLines = strings.HasPrefix(line, "{")
	}
	if err != nil {
		return nil, err
	}
	replayed := io.MultiReader(strings.NewReader(prefix.String()), input)
	if isLines {
		return newLinesReader(bufio.NewReader(replayed)), nil
	}
	return newJSONReader(replayed, false)
}

func newLinesReader(input *bufio.Reader) rowReader {
	lineNumber := 0
	return func() (Row, error) {
		for {
			line, err := input.ReadBytes('\n')
			lineNumber++
			if err != nil && !errors.Is(err, io.EOF) {
				return Row{}, fmt.Errorf("line %d: %w", lineNumber, err)
			}
			if line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte(byteOrderMark))); len(line) > 0 {
				return parseJSONRow(fmt.Sprintf("line %d", lineNumber), line), nil
			}
			if err != nil {
				return Row{}, err
			}
		}
	}
}

// newJSONReader reads the elements of an array, or top-level values. A syntax
// error ends the input, because the start of the next value is then unknown.
func newJSONReader(input io.Reader, isArray bool) (rowReader, error) {
	decoder := jsontext.NewDecoder(input, framingOptions...)
	if isArray {
		if _, err := decoder.ReadToken(); err != nil {
			return nil, err
		}
	}
	itemNumber := 0
	return func() (Row, error) {
		itemNumber++
		location := fmt.Sprintf("item %d", itemNumber)
		if isArray && decoder.PeekKind() == ']' {
			if _, err := decoder.ReadToken(); err != nil {
				return Row{}, fmt.Errorf("%s: %w", location, err)
			}
			if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
				return Row{}, errors.New("input has data after the JSON array")
			}
			return Row{}, io.EOF
		}
		value, err := decoder.ReadValue()
		if err != nil {
			return Row{}, fmt.Errorf("%s: %w", location, err)
		}
		return parseJSONRow(location, value), nil
	}, nil
}

func parseJSONRow(location string, data []byte) Row {
	row := Row{Location: location}
	if row.Claim, row.Err = claim.Parse(data); row.Err == nil {
		row.ClaimID = row.Claim.ID
		return row
	}
	for _, match := range claimIDPattern.FindAllSubmatch(data, -1) {
		row.possibleIDs = append(row.possibleIDs, string(match[1]))
		row.ClaimID = row.possibleIDs[0]
		row.mayLackID = row.mayLackID || len(match[2]) == 0
	}
	return row
}
