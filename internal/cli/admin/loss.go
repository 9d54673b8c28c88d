package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/renameio/v2"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/textdecoding"
)

// AcceptedLoss is the loss acceptance of one committee.
type AcceptedLoss struct {
	Committee  int                       `json:"committee"`
	Acceptance checkpoint.LossAcceptance `json:"acceptance"`
}

// Diagnose is [client.Client.Diagnose].
func (s *Session) Diagnose(ctx context.Context) ([]client.Diagnosis, error) {
	return s.client.Diagnose(ctx)
}

// AllowVoidRecords lets AcceptLoss keep records that an earlier accepted loss may have voided.
func (s *Session) AllowVoidRecords() { s.allowsVoidRecords = true }

// AllowArchiveLoss lets AcceptLoss void records that the archive holds.
func (s *Session) AllowArchiveLoss() { s.allowsArchiveLoss = true }

// AllowLostBuckets lets AcceptLoss proceed although the nodes cannot read the buckets at urls.
func (s *Session) AllowLostBuckets(urls []string) { s.lostBuckets = urls }

// AcceptLoss signs a loss acceptance for each halted committee, and delivers them once they have
// enough signatures. If the cluster requires several admins, the acceptances pass between them in
// the file at proposalPath: the first call creates it, and each call adds one signature.
func (s *Session) AcceptLoss(ctx context.Context, proposalPath string) (losses []AcceptedLoss, isDelivered bool, err error) {
	if losses, err = s.loadOrDraftLosses(ctx, proposalPath); err != nil || len(losses) == 0 {
		return nil, false, err
	}
	isDelivered = true
	for index, loss := range losses {
		if err := s.client.CheckLossAcceptance(ctx, loss.Committee, loss.Acceptance.Encode()); err != nil {
			return nil, false, fmt.Errorf("committee %d: %w", loss.Committee, err)
		}
		if loss.Acceptance.VoidRecordCount > 0 && !s.allowsVoidRecords {
			return nil, false, newVoidRecordsError(loss)
		}
		if err := s.checkKeepsArchive(ctx, loss); err != nil {
			return nil, false, err
		}
		admins, err := s.client.GetAdmins(loss.Committee)
		if err != nil {
			return nil, false, err
		}
		if admins.Threshold > 1 && proposalPath == "" {
			return nil, false, newProposalRequiredError(admins)
		}
		losses[index].Acceptance.AddSignature(s.config.Key)
		isDelivered = isDelivered && len(losses[index].Acceptance.Signatures) >= admins.Threshold
	}
	if !isDelivered {
		return losses, false, writeLosses(proposalPath, losses)
	}
	for index, loss := range losses {
		if err := s.client.DeliverLossAcceptance(ctx, loss.Committee, loss.Acceptance.Encode()); err != nil {
			return losses[:index], true, fmt.Errorf("committee %d: %w", loss.Committee, err)
		}
	}
	return losses, true, nil
}

// checkKeepsArchive also reports how many records loss voids.
func (s *Session) checkKeepsArchive(ctx context.Context, loss AcceptedLoss) error {
	assessment, err := s.client.AssessLossAcceptance(ctx, loss.Committee, loss.Acceptance.Encode())
	// The acceptance of a rehearsal voids nothing of the original, whose archive keeps growing.
	if err == nil && !s.allowsArchiveLoss && !loss.Acceptance.IsRehearsal {
		err = assessment.CheckArchive(s.lostBuckets)
	}
	if err != nil {
		return fmt.Errorf("committee %d: nothing was signed: %w", loss.Committee, err)
	}
	s.logger.Warn(fmt.Sprintf("the loss is known to void %d certified records", assessment.CountVoidedRecords()),
		"committee", loss.Committee, "kept_record_count", loss.Acceptance.Size)
	s.logger.Warn(loss.Acceptance.DescribeUndecidedClaims(), "committee", loss.Committee)
	return nil
}

func newVoidRecordsError(loss AcceptedLoss) error {
	return fmt.Errorf("committee %d: the nodes' data predates an accepted loss, and its %d records from index %d on cannot be proved to be among those "+
		"that it has kept, so nothing was signed; keep this data, and restore the backups with which that loss was accepted, or later ones; "+
		"if there are none, --keep-void-records keeps all these records, and makes any void ones valid again",
		loss.Committee, loss.Acceptance.VoidRecordCount, loss.Acceptance.GetInheritedSize())
}

// loadOrDraftLosses refuses a proposal that would leave a committee halted.
func (s *Session) loadOrDraftLosses(ctx context.Context, proposalPath string) ([]AcceptedLoss, error) {
	proposed, err := readLosses(proposalPath)
	if errors.Is(err, fs.ErrNotExist) {
		return s.draftLosses(ctx)
	} else if err != nil {
		return nil, err
	}
	drafts, err := s.draftLosses(ctx)
	for _, draft := range drafts {
		if !slices.ContainsFunc(proposed, func(loss AcceptedLoss) bool { return loss.Committee == draft.Committee }) {
			return nil, fmt.Errorf("committee %d has halted since %s was drafted, so it was not signed or sent; delete the proposal", draft.Committee, proposalPath)
		}
	}
	return proposed, err
}

func (s *Session) draftLosses(ctx context.Context) (losses []AcceptedLoss, err error) {
	for committee := range s.config.Cluster.Committees {
		encoded, err := s.client.DraftLossAcceptance(ctx, committee)
		if err != nil {
			return nil, fmt.Errorf("committee %d: %w", committee, err)
		}
		if encoded != nil {
			draft, err := checkpoint.ParseLossAcceptance(encoded)
			if err != nil {
				return nil, err
			}
			losses = append(losses, AcceptedLoss{Committee: committee, Acceptance: *draft})
		}
	}
	return losses, nil
}

func readLosses(path string) (losses []AcceptedLoss, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if content = textdecoding.DecodeBytes(content); jsontext.Value(content).Kind() != '[' {
		return nil, fmt.Errorf("%s exists and is not a proposal of accept-loss; name a new file", path)
	}
	if err := json.Unmarshal(content, &losses, json.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("%s is not a proposal of accept-loss: %w", path, err)
	}
	return losses, nil
}

func writeLosses(path string, losses []AcceptedLoss) error {
	content, err := json.Marshal(losses, jsontext.WithIndent("  "))
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(content, '\n'), 0o644)
}
