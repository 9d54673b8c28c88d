package verify

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/record"
)

// verifyExportPage checks a page that holds a whole export. The records of any other page have no proof of their own.
func (v documentVerifier) verifyExportPage(data []byte) (string, error) {
	var page struct {
		Lines  []jsontext.Value `json:"lines"`
		Cursor string           `json:"cursor"`
	}
	if err := json.Unmarshal(data, &page, json.RejectUnknownMembers(true)); err != nil {
		return "", fmt.Errorf("malformed page of an export: %w", err)
	}
	encoded := slices.Concat(page.Lines...)
	description, err := v.verifyExport(newDecoder(bytes.NewReader(encoded)), nil, nil, false)
	if err != nil {
		return "", fmt.Errorf("invalid page of an export: %w; if there are several pages, verify the lines of all pages as one file", err)
	}
	// This is a second pass, because a record is evidence of a fork only once the end of its section has proved it.
	var section []*ExportLine
	err = visitExportLines(newDecoder(bytes.NewReader(encoded)), nil, nil, func(line *decodedLine) error {
		if line.Start != nil {
			section = nil
		}
		if section = append(section, &line.ExportLine); line.End == nil || line.End.Certificate == nil {
			return nil
		}
		return v.addExportSection(section[0].Start, section[1:len(section)-1], line.End)
	})
	if err != nil {
		return "", err
	}
	return description, nil
}

// addExportSection passes the verified lines of one committee to the fork detector.
func (v documentVerifier) addExportSection(start *ExportStart, recordLines []*ExportLine, end *ExportEnd) error {
	signed, _ := extractPrefix(end.Certificate)
	prefix := merklelog.NewEmptyPrefix()
	if start.Previous != nil {
		_, prefix = extractPrefix(start.Previous)
		prefix.Append(start.Previous.Record)
	}
	for _, line := range recordLines {
		entry, err := record.Decode(line.Record)
		prefix.Append(line.Record)
		if err == nil && line.Audit != nil {
			_, err = v.verifyResultRecords(&line.Audit.Result)
		}
		if err := cmp.Or(err, v.forks.addRecord(signed, *line.Index, line.Record, entry), v.forks.addRoot(signed, prefix.GetSize(), prefix.GetRoot())); err != nil {
			return err
		}
	}
	for _, certificate := range []*Certificate{start.Previous, end.Certificate, end.Extends} {
		if certificate == nil {
			continue
		}
		if _, err := v.verifyCertificateDocument(certificate); err != nil {
			return err
		}
	}
	return nil
}
