package claim

import (
	"bytes"
	"regexp"
)

// reasoningTags lists the delimiters that models put around the reasoning that precedes an answer.
var reasoningTags = []struct{ opening, closing string }{
	{"<think>", "</think>"}, {"<thinking>", "</thinking>"}, {"<thought>", "</thought>"},
	{"<reasoning>", "</reasoning>"}, {"[THINK]", "[/THINK]"},
}

var (
	openingFencePattern = regexp.MustCompile("(?i)(`{3,}) *(?:json)?\\s*$")
	// oppositeVerdictPatterns finds, for each verdict, the words that could revise it.
	oppositeVerdictPatterns = map[Verdict]*regexp.Regexp{
		Approve: regexp.MustCompile(`(?i)\b(?:den(?:y|ie|ial)|reject|declin)`),
		Deny:    regexp.MustCompile(`(?i)\b(?:approv|accept)`),
	}
)

// removeReasoning returns the text after a leading block of reasoning. The opening tag is optional,
// because some chat templates put it in the prompt. Reasoning that is never closed is an error,
// because an object inside it is only a draft.
func removeReasoning(text []byte) ([]byte, error) {
	for _, tags := range reasoningTags {
		if _, answer, isClosed := bytes.Cut(text, []byte(tags.closing)); isClosed {
			return bytes.TrimSpace(answer), nil
		}
	}
	if prefix, _, _ := bytes.Cut(text, []byte("{")); containsReasoningTag(prefix) {
		return nil, ErrUnclosedReasoning
	}
	return text, nil
}

func containsReasoningTag(text []byte) bool {
	for _, tags := range reasoningTags {
		if bytes.Contains(text, []byte(tags.opening)) || bytes.Contains(text, []byte(tags.closing)) {
			return true
		}
	}
	return false
}

// isProse reports whether text can hold neither another answer nor a block of reasoning.
func isProse(text []byte) bool {
	return !bytes.ContainsAny(text, "{}") && !bytes.Contains(text, []byte("```")) && !containsReasoningTag(text)
}

// parsePrefix checks the text before the object, and returns its opening code fence, if any. Prose
// is allowed only before a fence, because the fence is what marks the object as the answer.
func parsePrefix(prefix []byte) (fence []byte, err error) {
	if len(prefix) == 0 {
		return nil, nil
	}
	match := openingFencePattern.FindSubmatchIndex(prefix)
	if match == nil || !isProse(prefix[:match[0]]) {
		return nil, ErrInvalidJSON
	}
	return prefix[match[2]:match[3]], nil
}

// checkSuffix checks the text after an object with the given verdict and opening fence.
func checkSuffix(suffix, fence []byte, verdict Verdict) error {
	prose, isClosed := bytes.CutPrefix(bytes.TrimSpace(suffix), fence)
	switch {
	case !isClosed && len(suffix) == 0:
		return ErrInvalidJSON
	case isClosed && len(prose) == 0:
		return nil
	case !isClosed || fence == nil || !isProse(prose) || oppositeVerdictPatterns[verdict].Match(prose):
		return ErrTrailingData
	}
	return nil
}
