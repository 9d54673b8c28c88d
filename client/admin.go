package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const adminResendInterval = time.Second

// ErrCommandRejected means that the ledger executed an admin command and changed nothing.
var ErrCommandRejected = errors.New("the committee rejected the command")

// Administer executes command in a cluster whose admin threshold is 1, and returns its certified
// record. The client's key must be an admin key.
func (c *Client) Administer(ctx context.Context, committee int, command record.AdminCommand) (*verify.Event, error) {
	approved, err := c.ProposeCommand(ctx, committee, command)
	if err != nil {
		return nil, err
	}
	return c.ExecuteApproved(ctx, approved)
}

// ProposeCommand gives command the committee's next sequence number, and signs it with the
// client's key. Other admins then call AddSignature.
func (c *Client) ProposeCommand(ctx context.Context, committee int, command record.AdminCommand) (ApprovedCommand, error) {
	status, err := c.GetAdminStatus(ctx, committee)
	if err != nil {
		return ApprovedCommand{}, err
	}
	if !status.Admins.ContainsKey(signing.GetPublicKey(c.runtime.Key)) {
		return ApprovedCommand{}, errors.New("the key is not the admin_key of the cluster or one of its further admin keys")
	}
	command.Sequence = status.AdminSequence + 1
	approved := ApprovedCommand{Committee: committee, Command: command}
	err = approved.AddSignature(c.config, c.runtime.Key)
	return approved, err
}

// ExecuteApproved submits a command that enough admins have signed, and returns the certified
// record of its execution. After ErrUnavailable the command may still take effect, unless another
// one takes its sequence number.
func (c *Client) ExecuteApproved(ctx context.Context, approved ApprovedCommand) (_ *verify.Event, err error) {
	defer c.guardGeneration()(&err)
	item, err := c.buildAdminItem(ctx, approved)
	if err != nil {
		return nil, err
	}
	return executeCommand(ctx, c.committees[approved.Committee], approved.Command, item)
}

// CheckApproved returns nil if approved has the signatures that ExecuteApproved requires. It submits nothing.
func (c *Client) CheckApproved(ctx context.Context, approved ApprovedCommand) error {
	_, err := c.buildAdminItem(ctx, approved)
	return err
}

func (c *Client) buildAdminItem(ctx context.Context, approved ApprovedCommand) (*wire.Item, error) {
	if err := c.checkCommittee(approved.Committee); err != nil {
		return nil, err
	}
	encoded, err := approved.encodeVerified(c.config)
	if err != nil {
		return nil, err
	}
	status, err := c.GetAdminStatus(ctx, approved.Committee)
	if err == nil {
		err = c.checkSigners(approved, status.Admins)
	}
	if err != nil {
		return nil, err
	}
	signed := &wire.SignedAdminCommand{Command: encoded}
	for _, approval := range status.Admins.SelectSignatures(approved.Signatures) {
		signed.Approvals = append(signed.Approvals, &wire.AdminApproval{PublicKey: approval.PublicKey, Signature: approval.Signature})
	}
	return &wire.Item{Kind: &wire.Item_Admin{Admin: signed}}, nil
}

// checkSigners requires the threshold of the current admins. A change of the admins also needs that of the
// new ones, so that a wrong public key cannot lock everybody out.
func (c *Client) checkSigners(approved ApprovedCommand, current cluster.Admins) error {
	if count := len(current.SelectSignatures(approved.Signatures)); count < current.Threshold {
		return fmt.Errorf("the command has %d of the %d admin signatures that admin_threshold requires", count, current.Threshold)
	}
	next := approved.Command.Admins
	if next == nil {
		return nil
	}
	if !next.ContainsKey(signing.GetPublicKey(c.runtime.Key)) {
		return errors.New("an admin cannot retire its own key, because it could not read the result; add the new key first, and retire the old one with it")
	}
	if count := len(next.SelectSignatures(approved.Signatures)); count < next.Threshold {
		return fmt.Errorf("the command has %d of the %d signatures that it needs from the new admins; have them approve a proposal", count, next.Threshold)
	}
	return nil
}

func executeCommand(ctx context.Context, c *quorumclient.Committee, command record.AdminCommand, item *wire.Item) (*verify.Event, error) {
	if err := c.WaitForQuorum(ctx); err != nil {
		return nil, err
	}
	position := c.GetCertifiedSize()
	status, err := readStatus(ctx, c)
	if err != nil {
		return nil, err
	}
	c.BroadcastItem(item)
	for sendTime, isSequenceTaken := time.Now(), false; ; {
		if time.Since(sendTime) >= adminResendInterval {
			// A status from before the previous command yields a number that the ledger ignores.
			if isSequenceTaken && position >= status.LogSize {
				return nil, quorumclient.NewUnavailableError(fmt.Errorf("sequence number %d is already used; repeat the command, with new signatures", command.Sequence))
			}
			c.BroadcastItem(item)
			if current, err := readStatus(ctx, c); err == nil && !isSequenceTaken {
				status, isSequenceTaken = current, current.AdminSequence >= command.Sequence
			}
			sendTime = time.Now()
		}
		for position < c.GetCertifiedSize() {
			records, err := c.ReadCertifiedLog(ctx, position, quorumclient.MaxLogReadCount)
			if err != nil {
				return nil, quorumclient.NewUnknownOutcomeError(err)
			}
			position += uint64(len(records))
			for _, proven := range records {
				if admin := proven.Entry.Admin; admin != nil && admin.Command.Sequence == command.Sequence {
					event := proven.BuildEvent()
					return &event, checkCommandOutcome(command, admin)
				}
			}
		}
		if err := c.Runtime.SleepUnlessClosed(ctx, quorumclient.PollInterval); err != nil {
			return nil, quorumclient.NewUnknownOutcomeError(c.ExplainFailure(err))
		}
	}
}

func checkCommandOutcome(command record.AdminCommand, executed *record.Admin) error {
	switch {
	case !areCommandsEqual(command, executed.Command):
		return fmt.Errorf("%w: a concurrent %s command took sequence number %d", ErrCommandRejected, executed.Command.Action, command.Sequence)
	case !executed.Applied:
		return fmt.Errorf("%w: %s", ErrCommandRejected, executed.Error)
	}
	return nil
}

func areCommandsEqual(first, second record.AdminCommand) bool {
	encode := func(command record.AdminCommand) string {
		return string(record.Encode(record.Entry{Kind: record.KindAdmin, Admin: &record.Admin{Command: command}}))
	}
	return encode(first) == encode(second)
}
