package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// maxBlockLogAge is the time within which a node deletes a block of consensus.
const maxBlockLogAge = 3 * time.Hour

// reportHistoryCommand adds to outcome what a history command that has taken effect leaves undone.
func (s *Session) reportHistoryCommand(ctx context.Context, outcome *Outcome, command record.AdminCommand) (err error) {
	switch {
	case outcome.IsProposed:
	case command.Action == record.ActionEraseHistory:
		outcome.Remnants, err = s.readRemnants(ctx, command.ClaimID)
	case command.Action == record.ActionAddLegalHold:
		err = s.warnOfDroppedTexts(ctx, outcome.Committee, command.ClaimID)
	}
	if err != nil {
		return fmt.Errorf("%s has taken effect; repeat the command for its report: %w", command.Action, err)
	}
	return nil
}

func (s *Session) readRemnants(ctx context.Context, originalID string) ([]string, error) {
	history, err := s.client.GetFullHistory(ctx, originalID)
	if err != nil {
		return nil, err
	} else if history.Erasure == nil {
		return nil, fmt.Errorf("the log has no erasure of %s", originalID)
	}
	exclusions, err := s.client.ListEvidence(ctx)
	return listRemnants(history, exclusions, time.Now()), err
}

// listRemnants describes everything that the erasure of history leaves at now. exclusions holds all exclusion records.
func listRemnants(history *client.History, exclusions []verify.Event, now time.Time) (remnants []string) {
	addRemnant := func(format string, values ...any) { remnants = append(remnants, fmt.Sprintf(format, values...)) }
	addRemnant("for ever: the history's records up to sequence %d, with IDs, dates, amounts, token names, and unsalted digests that can confirm a guess of a claim", history.Sequence)
	for _, event := range history.Resolutions {
		if event.Record.Resolution.Note != "" {
			addRemnant("for ever: the note in record %d, which precedes rules version 5", event.Certificate.Index)
		}
	}
	erasure := history.Erasure.Record
	for _, event := range exclusions {
		evidence, voteBytes := event.Record.Exclusion.Evidence, 0
		for _, vote := range evidence.Votes {
			voteBytes += len(vote.Item)
		}
		if facts := evidence.Facts; facts != nil && facts.DeclaredFacts != "" && claim.GetOriginalID(facts.ID) == erasure.Admin.Command.ClaimID {
			addRemnant("for ever: the declared facts of %s in record %d, the evidence against replica %d", facts.ID, event.Certificate.Index, evidence.Replica)
		}
		if voteBytes > 0 {
			addRemnant("for ever: any text that replica %d has copied into the %d bytes that it signed in record %d, the evidence against it", evidence.Replica, voteBytes, event.Certificate.Index)
		}
	}
	if end := erasure.Time.Add(maxBlockLogAge); end.After(now) {
		addRemnant("until %s at the latest: the claims and notes of the last three hours, in data/store/*.blocks of the nodes", end.Format(time.RFC3339))
	}
	addRemnant("until a node reports quorate_pending_erasures 0, or archive verify counts the claims as erased: the text on that node or in that bucket")
	addRemnant("until eviction or retention: words that four histories share, in compression dictionaries, and uncounted replies that reached too few nodes to be rebuilt or precede rules version 6")
	addRemnant("if a replica is faulty: any text that it has copied into the labels of its votes, which the nodes and some records keep")
	addRemnant("until you delete them: backups, exports, and removed nodes and buckets")
	return remnants
}
