package verify

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/record"
)

// VerifyExport checks that an export holds every record of its period, and returns one line for each
// committee that states the proven period. The log must also extend each of checkpoints, which are
// signed notes that the caller trusts, at most one for each committee; see ReadCheckpoints.
//
// Times never decrease along a log. The records just outside the period therefore prove its bounds,
// and the Merkle root proves that no record between them is missing or changed.
func (v *Verifier) VerifyExport(input io.Reader, checkpoints ...string) (description string, err error) {
	return v.verifyExport(newDecoder(input), nil, checkpoints, true)
}

func (v *Verifier) verifyExport(decoder *jsontext.Decoder, firstLine jsontext.Value, checkpoints []string, requiresProof bool) (string, error) {
	proof := exportProof{Verifier: v, earlier: map[string]checkpoint.Checkpoint{}}
	for _, signedNote := range checkpoints {
		earlier, err := checkpoint.ParseUnverified([]byte(signedNote))
		if err != nil {
			return "", err
		}
		if _, isRepeated := proof.earlier[earlier.Origin]; isRepeated || v.genesis[earlier.Origin] == nil {
			return "", fmt.Errorf("checkpoint origin %.100q is repeated or is not a committee of cluster %s", earlier.Origin, v.config.ID)
		}
		proof.earlier[earlier.Origin] = earlier
	}
	checkLine := func(line *decodedLine) {
		if line.encodingErr = checkEncoding(line.encoded, &line.ExportLine); line.Audit != nil {
			line.auditErr = v.VerifyAudit(line.Audit)
		}
	}
	addLine := func(line *decodedLine) error { return cmp.Or(line.encodingErr, proof.addLine(line)) }
	if err := visitExportLines(decoder, firstLine, checkLine, addLine); err != nil {
		return "", err
	}
	if committee := len(proof.summaries); committee < len(v.config.Committees) {
		return "", fmt.Errorf("the export lacks committee %d", committee)
	}
	if requiresProof && proof.unprovenOrigin != "" {
		return "", fmt.Errorf("the export has no record of %s, and no certificate proves that its log is empty", proof.unprovenOrigin)
	}
	return strings.Join(proof.summaries, "\n"), nil
}

// exportProof checks the lines of an export in order, in bounded space.
type exportProof struct {
	*Verifier
	// unprovenOrigin names a committee without a certificate, whose log may or may not be empty.
	unprovenOrigin string
	// earlier holds, by origin, the checkpoints that the log must extend.
	earlier map[string]checkpoint.Checkpoint
	header  *ExportHeader
	// summaries has one element for each completed committee, and section is the current one, or nil.
	summaries []string
	section   *exportSection
}

// maxDroppedHistoryCount bounds exportSection.droppedCounts. The erasures of further histories count as uncertified.
const maxDroppedHistoryCount = 1 << 18

// exportSection is the state of the check of one committee's records.
type exportSection struct {
	origin     string
	firstIndex uint64
	// prefix ends with the last record read, and lastTime is that record's time.
	prefix   merklelog.Prefix
	lastTime time.Time
	// earlierRoot is this log's root at the size of the earlier checkpoint, once that is known.
	earlierRoot                                                         *[32]byte
	auditCount, finalizationCount, droppedCount, lostCount, erasedCount int
	// droppedCounts holds the part of droppedCount that a later erasure may explain, by original claim ID.
	droppedCounts map[string]int
}

func (p *exportProof) addLine(line *decodedLine) error {
	isRecord := line.Record != nil && line.Index != nil
	attachmentCount := countTrue(line.Audit != nil, line.Claim != nil || line.Note != nil, line.Dropped)
	switch {
	case countTrue(line.Export != nil, line.Start != nil, line.End != nil, line.Record != nil || line.Index != nil || attachmentCount > 0) != 1 || attachmentCount > 1:
	case line.Lost && !line.Dropped:
	case line.Export != nil && p.header == nil:
		p.header = line.Export
		return nil
	case line.Start != nil && p.section == nil:
		return p.startSection(line.Start)
	case isRecord && p.section != nil:
		return p.addRecord(line)
	case line.End != nil && p.section != nil:
		return p.endSection(line.End)
	}
	return errors.New("the line is malformed or out of order")
}

func countTrue(values ...bool) (count int) {
	for _, value := range values {
		if value {
			count++
		}
	}
	return count
}

func (p *exportProof) startSection(start *ExportStart) error {
	if start.Committee != len(p.summaries) || start.Committee >= len(p.config.Committees) {
		return fmt.Errorf("start.committee is %d, after %d of the cluster's %d committees", start.Committee, len(p.summaries), len(p.config.Committees))
	}
	if !slices.Equal(start.Families, NewExportStart(p.config, start.Committee).Families) {
		return errors.New("start.families differs from the families in cluster.json")
	}
	p.section = &exportSection{origin: p.config.GetOrigin(start.Committee), prefix: merklelog.NewEmptyPrefix(), droppedCounts: map[string]int{}}
	p.observePrefix(p.section.prefix)
	if start.Previous == nil {
		return nil
	}
	entry, _, prefix, err := p.openBoundary(start.Previous)
	if err != nil {
		return fmt.Errorf("start.previous: %w", err)
	}
	if !entry.GetTime().Before(p.header.Since) {
		return fmt.Errorf("record %d is missing: it is not before the period", start.Previous.Index)
	}
	p.observePrefix(prefix)
	prefix.Append(start.Previous.Record)
	p.observePrefix(prefix)
	p.section.prefix, p.section.firstIndex, p.section.lastTime = prefix, prefix.GetSize(), entry.GetTime()
	return nil
}

func (p *exportProof) openBoundary(certificate *Certificate) (entry record.Entry, signed checkpoint.Checkpoint, prefix merklelog.Prefix, err error) {
	if entry, err = p.VerifyCertificate(certificate); err == nil {
		if signed, prefix = extractPrefix(certificate); signed.Origin != p.section.origin {
			err = fmt.Errorf("the checkpoint has origin %s, not %s", signed.Origin, p.section.origin)
		}
	}
	return entry, signed, prefix, err
}

// observePrefix keeps the root of prefix if it has the size of the earlier checkpoint.
func (p *exportProof) observePrefix(prefix merklelog.Prefix) {
	if earlier, found := p.earlier[p.section.origin]; found && earlier.Size == prefix.GetSize() {
		p.section.earlierRoot = new(prefix.GetRoot())
	}
}

func (p *exportProof) addRecord(line *decodedLine) error {
	section := p.section
	if expected := section.prefix.GetSize(); *line.Index != expected {
		return fmt.Errorf("record %d is missing: the next record has index %d", expected, *line.Index)
	}
	if line.entryErr != nil {
		return line.entryErr
	}
	entry := line.entry
	if section.lastTime = entry.GetTime(); section.lastTime.Before(p.header.Since) {
		return fmt.Errorf("record %d is before the period", *line.Index)
	}
	section.prefix.Append(line.Record)
	p.observePrefix(section.prefix)

	if err := checkNote(line.Note, entry); err != nil {
		return err
	} else if p.header.Claims && entry.Resolution.HasNoteDigest() && line.Note == nil && !line.Dropped {
		return fmt.Errorf("the note of record %d is missing", *line.Index)
	}
	if admin := entry.Admin; admin != nil && admin.Applied && admin.Command.Action == record.ActionEraseHistory {
		section.addErasure(admin.Command.ClaimID)
	}
	switch {
	case line.Audit != nil:
		section.auditCount++
		section.finalizationCount += countTrue(line.Audit.Result.Finalization != nil)
		if line.Audit.Result.SupersededBy != "" {
			return errors.New("audit has superseded_by, which is not certified and is no part of an export")
		}
		if !bytes.Equal(line.Audit.Result.Certificate.Record, line.Record) {
			return errors.New("audit belongs to another record")
		}
		if line.auditErr != nil {
			return fmt.Errorf("audit: %w", line.auditErr)
		}
		_, auditPrefix := extractPrefix(&line.Audit.Result.Certificate)
		if auditPrefix.Append(line.Record); auditPrefix.GetRoot() != section.prefix.GetRoot() {
			return fmt.Errorf("audit is certified in a log with other records before index %d", *line.Index)
		}
	case line.Claim != nil:
		if facts := line.Claim.GetFacts(); entry.Resolution == nil || facts.ComputeDigest() != entry.Resolution.ClaimDigest {
			return errors.New("claim does not match the claim_digest of a resolution")
		}
	case line.Lost:
		section.lostCount++
	case line.Dropped:
		section.addDroppedClaim(entry)
	case p.header.Claims && entry.HasOwnClaim():
		return fmt.Errorf("the claim of record %d is missing", *line.Index)
	}
	return nil
}

func (s *exportSection) addDroppedClaim(entry record.Entry) {
	s.droppedCount++
	claimID, _, _ := entry.GetHistoryPosition()
	if originalID := claim.GetOriginalID(claimID); s.droppedCounts[originalID] > 0 || len(s.droppedCounts) < maxDroppedHistoryCount {
		s.droppedCounts[originalID]++
	}
}

// addErasure takes an erasure, which follows every record of its history.
func (s *exportSection) addErasure(originalID string) {
	s.erasedCount += s.droppedCounts[originalID]
	s.droppedCount -= s.droppedCounts[originalID]
	delete(s.droppedCounts, originalID)
}

func (p *exportProof) endSection(end *ExportEnd) error {
	section := p.section
	var signed checkpoint.Checkpoint
	switch {
	case end.Certificate != nil:
		var err error
		if signed, err = p.checkEnd(end); err != nil {
			return err
		}
	case section.prefix.GetSize() > 0 || !end.Until.IsZero() || end.Extends != nil:
		return errors.New("end.certificate is missing")
	default:
		p.unprovenOrigin = section.origin
	}
	summary := p.describeSection(end)
	if earlier, found := p.earlier[section.origin]; found {
		switch {
		case section.earlierRoot == nil:
			return fmt.Errorf(`the export has no proof for the checkpoint of %d records; repeat "quorate export" with --extends`, earlier.Size)
		case *section.earlierRoot != earlier.Root:
			return newForkError(fmt.Sprintf("%s does not extend the checkpoint of %d records", section.origin, earlier.Size), earlier.Generation, signed.Generation)
		}
		summary += fmt.Sprintf("; the log extends the checkpoint of %d records", earlier.Size)
	}
	p.summaries, p.section = append(p.summaries, summary), nil
	return nil
}

// checkEnd returns the checkpoint that certifies the section's records.
func (p *exportProof) checkEnd(end *ExportEnd) (checkpoint.Checkpoint, error) {
	section := p.section
	entry, signed, prefix, err := p.openBoundary(end.Certificate)
	if err != nil {
		return signed, fmt.Errorf("end.certificate: %w", err)
	}
	if end.Until.IsZero() || entry.GetTime().Before(end.Until) {
		prefix.Append(end.Certificate.Record)
	}
	switch {
	case prefix.GetSize() > section.prefix.GetSize():
		return signed, fmt.Errorf("record %d is missing: it is not after the period", section.prefix.GetSize())
	case prefix.GetRoot() != section.prefix.GetRoot():
		return signed, errors.New("the records do not match the certified root; one of them was changed, added or removed")
	case end.Until.IsZero():
	case entry.GetTime().Before(end.Until) || !section.lastTime.Before(end.Until):
		return signed, errors.New("end.certificate is not of the first record at or after end.until")
	default:
		prefix.Append(end.Certificate.Record)
		p.observePrefix(prefix)
	}
	if p.earlier[section.origin].Size == signed.Size {
		section.earlierRoot = &signed.Root
	}
	if end.Extends != nil {
		_, other, prefix, err := p.openBoundary(end.Extends)
		if err != nil || other != signed {
			return signed, errors.Join(errors.New("end.extends is not a valid certificate with the checkpoint of end.certificate"), err)
		}
		prefix.Append(end.Extends.Record)
		p.observePrefix(prefix)
	}
	return signed, nil
}

func (p *exportProof) describeSection(end *ExportEnd) string {
	section := p.section
	if end.Certificate == nil {
		return fmt.Sprintf("empty export of %s; that its log is empty is not certified", section.origin)
	}
	since, until := "the first record", "until "+end.Until.Format(time.RFC3339Nano)
	if !p.header.Since.IsZero() {
		since = p.header.Since.Format(time.RFC3339Nano)
	}
	if end.Until.IsZero() {
		until = fmt.Sprintf("up to record %d", section.prefix.GetSize()-1)
		if !section.lastTime.IsZero() {
			until += " of " + section.lastTime.Format(time.RFC3339Nano)
		}
	}
	summary := fmt.Sprintf("complete export of %s: %d records from %s %s", section.origin, section.prefix.GetSize()-section.firstIndex, since, until)
	if section.auditCount > 0 {
		summary += fmt.Sprintf("; %d decisions recomputed from their votes", section.auditCount)
	}
	if section.finalizationCount > 0 {
		summary += fmt.Sprintf(", %d of them with a finalization", section.finalizationCount)
	}
	if section.lostCount > 0 {
		summary += fmt.Sprintf("; %d claims are absent, and that they were lost is not certified", section.lostCount)
	}
	if section.erasedCount > 0 {
		summary += fmt.Sprintf("; %d claims are absent after a certified erasure", section.erasedCount)
	}
	if section.droppedCount > 0 {
		summary += fmt.Sprintf("; %d claims are absent, and that retention or a later erasure dropped them is not certified", section.droppedCount)
	}
	if p.config.Simulated {
		summary += "; decided by SIMULATED models"
	}
	return summary
}
