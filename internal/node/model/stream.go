package model

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/jsonbound"
)

// maxStreamBytes allows for an event of a few hundred bytes around each token.
const maxStreamBytes = 16 * maxResponseBytes

// readStream joins the chunks in a body of server-sent events. It returns io.ErrUnexpectedEOF if the
// body ends before the completion does.
func readStream(body io.Reader) (*completion, error) {
	limited := &io.LimitedReader{R: body, N: maxStreamBytes}
	// The line breaks terminate the last event if the server has not.
	lines := bufio.NewScanner(io.MultiReader(limited, bytes.NewReader([]byte("\n\n"))))
	lines.Buffer(nil, maxResponseBytes)
	var joined streamedCompletion
	var data []byte
	for lines.Scan() && limited.N > 0 && len(data) <= maxResponseBytes {
		if value, isData := bytes.CutPrefix(lines.Bytes(), []byte("data:")); isData {
			data = append(data, bytes.TrimSpace(value)...)
		}
		if len(lines.Bytes()) > 0 || len(data) == 0 {
			continue
		}
		if string(data) == "[DONE]" {
			return joined.buildCompletion(), nil
		}
		var chunk completion
		if jsonbound.Unmarshal(data, &chunk, jsontext.AllowInvalidUTF8(true)) != nil {
			return nil, &EndpointError{Cause: ErrInvalidResponse, IsTransient: true}
		}
		if chunk.Error != nil {
			return &chunk, nil
		}
		if err := joined.addChunk(&chunk); err != nil {
			return nil, err
		}
		data = data[:0]
	}
	switch {
	case limited.N == 0 || len(data) > maxResponseBytes || errors.Is(lines.Err(), bufio.ErrTooLong):
		return nil, ErrInvalidResponse
	case lines.Err() != nil || joined.choice.FinishReason == "":
		return nil, newTransportError(cmp.Or(lines.Err(), io.ErrUnexpectedEOF))
	}
	return joined.buildCompletion(), nil
}

// streamedCompletion accumulates the chunks of one completion.
type streamedCompletion struct {
	completion    completion
	choice        choice
	text, refusal []byte
}

func (s *streamedCompletion) addChunk(chunk *completion) error {
	s.completion.SystemFingerprint = cmp.Or(s.completion.SystemFingerprint, chunk.SystemFingerprint)
	s.completion.Usage = cmp.Or(chunk.Usage, s.completion.Usage)
	for _, next := range chunk.Choices {
		if next.Index > 0 {
			return ErrMultipleChoices
		}
		text, refusal := next.Delta.joinParts()
		s.text, s.refusal = append(s.text, text...), append(s.refusal, refusal...)
		s.choice.FinishReason = cmp.Or(s.choice.FinishReason, next.FinishReason)
		if next.Error != nil {
			s.choice.Error = next.Error
		}
	}
	if max(len(s.text), len(s.refusal)) > claim.MaxReplyBytes {
		return claim.ErrReplyTooLarge
	}
	return nil
}

func (s *streamedCompletion) buildCompletion() *completion {
	s.choice.Message = message{Content: contentParts{{Type: "text", Text: s.text}}, Refusal: string(s.refusal)}
	s.completion.Choices = []choice{s.choice}
	return &s.completion
}
