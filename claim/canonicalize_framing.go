package claim

import (
	"bytes"
	"regexp"
	"slices"

	"github.com/lorvane/quorate/internal/protocol/textdecoding"
)

type tagPair struct{ opening, closing string }

// reasoningTags lists the delimiters that models put around the reasoning that precedes an answer.
var reasoningTags = []tagPair{
	{"<think>", "</think>"}, {"<thinking>", "</thinking>"}, {"<thought>", "</thought>"},
	{"<reasoning>", "</reasoning>"}, {"[THINK]", "[/THINK]"},
}

var openingFencePattern = regexp.MustCompile("(?i)^(`{3,}) *(?:json)?\\s*$")

// closingBracketPattern matches the end of a tag in lower-case JSON. A model also decodes escapes and similar symbols.
var closingBracketPattern = regexp.MustCompile(`^(?: |\\[nrt])*(?:[>\]]|&[#a-z]|%\d|\\+[ux\d>\]]|[^[:ascii:]\pL])`)

func startsWithAnswer(text []byte) bool {
	return bytes.HasPrefix(text, []byte("{")) || bytes.HasPrefix(text, []byte("```"))
}

// findClosingTag returns the tag that ends the reasoning at the start of text, or "". The opening tag is
// optional, because some chat templates put it in the prompt. The first closing tag then applies.
func findClosingTag(text []byte) (closingTag string, hasOpeningTag bool) {
	firstIndex := len(text)
	for _, tags := range reasoningTags {
		if bytes.HasPrefix(text, []byte(tags.opening)) {
			return tags.closing, true
		}
		if index := bytes.Index(text, []byte(tags.closing)); index >= 0 && index < firstIndex {
			closingTag, firstIndex = tags.closing, index
		}
	}
	// The text before an opening tag is outside the reasoning.
	if slices.ContainsFunc(reasoningTags, func(tags tagPair) bool { return bytes.Contains(text[:firstIndex], []byte(tags.opening)) }) {
		return "", false
	}
	return closingTag, false
}

// removeReasoning returns the text after a leading block of reasoning. A closing tag between quotation marks
// does not end the block. Reasoning that is never closed is an error, because an object inside it is only a draft.
func removeReasoning(text []byte) ([]byte, error) {
	if startsWithAnswer(text) {
		return text, nil
	}
	closingTag, _ := findClosingTag(text)
	if closingTag == "" {
		return text, nil
	}
	openingTag := bytes.Replace([]byte(closingTag), []byte("/"), nil, 1)
	for {
		before, after, isClosed := bytes.Cut(text, []byte(closingTag))
		if !isClosed {
			return nil, ErrUnclosedReasoning
		}
		isQuoted := bytes.IndexAny(after, "\"'`") == 0 && bytes.HasSuffix(before, after[:1])
		// Some servers close and reopen the block around every chunk of a stream.
		isReopened := bytes.HasPrefix(bytes.TrimLeft(after, " \t\r\n"), openingTag)
		if !isReopened && (!isQuoted || startsWithAnswer(after)) {
			return bytes.TrimSpace(after), nil
		}
		text = after
	}
}

// HasAmbiguousReasoning reports whether only a closing tag marks the start of reply as reasoning, and
// subject contains that tag too. The reply may then be prose that ends in a quotation of subject.
func HasAmbiguousReasoning(reply []byte, subject *Claim) bool {
	text := bytes.TrimSpace(textdecoding.DecodeBytes(reply))
	if startsWithAnswer(text) {
		return false
	}
	closingTag, hasOpeningTag := findClosingTag(text)
	if closingTag == "" || hasOpeningTag {
		return false
	}
	textsAfterName := bytes.Split(bytes.ToLower(subject.Encode()), bytes.ToLower([]byte(closingTag[1:len(closingTag)-1])))[1:]
	return slices.ContainsFunc(textsAfterName, closingBracketPattern.Match)
}

// parsePrefix returns the opening code fence, if any. Other text before the object is an error,
// because it may mark the object as a quotation or a draft.
func parsePrefix(prefix []byte) (fence []byte, err error) {
	if len(prefix) == 0 {
		return nil, nil
	}
	match := openingFencePattern.FindSubmatch(prefix)
	if match == nil {
		return nil, ErrInvalidJSON
	}
	return match[1], nil
}

// checkSuffix requires that the text after the object only closes fence.
func checkSuffix(suffix, fence []byte) error {
	switch {
	case bytes.Equal(bytes.TrimSpace(suffix), fence):
		return nil
	case len(suffix) == 0:
		return ErrInvalidJSON
	}
	return ErrTrailingData
}
