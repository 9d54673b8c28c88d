package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const adminResendInterval = time.Second

// ErrCommandRejected means that the ledger executed an admin command and changed nothing.
var ErrCommandRejected = errors.New("the committee rejected the command")

// Administer signs command with the client's key, which must be the admin key, and returns the
// certified record of its execution. It sets command.Sequence to the committee's next number.
// After ErrUnavailable the command may still take effect, unless another one takes its number.
func (c *Client) Administer(ctx context.Context, committee int, command record.AdminCommand) (*verify.Event, error) {
	if err := c.checkCommittee(committee); err != nil {
		return nil, err
	}
	if !c.config.AdminKey.Equal(signing.GetPublicKey(c.key)) {
		return nil, errors.New("the key of this client is not the admin_key of the cluster")
	}
	return c.committees[committee].executeCommand(ctx, command)
}

func (c *committee) executeCommand(ctx context.Context, command record.AdminCommand) (*verify.Event, error) {
	if err := c.waitForQuorum(ctx); err != nil {
		return nil, err
	}
	position := c.getCertifiedSize()
	status, err := c.readStatus(ctx)
	if err != nil {
		return nil, err
	}
	command.Sequence = status.AdminSequence + 1
	encoded, err := json.Marshal(command)
	if err != nil {
		return nil, fmt.Errorf("admin command: %w", err)
	}
	signature := signing.Sign(c.client.key, signing.DomainAdmin, c.origin, sha256.Sum256(encoded))
	item := &wire.Item{Kind: &wire.Item_Admin{Admin: &wire.SignedAdminCommand{Command: encoded, Signature: signature}}}

	c.broadcastItem(item)
	for sendTime, isSequenceTaken := time.Now(), false; ; {
		if time.Since(sendTime) >= adminResendInterval {
			// A status from before the previous command yields a number that the ledger ignores.
			if isSequenceTaken && position >= status.LogSize {
				return nil, newUnavailableError(fmt.Errorf("sequence number %d is already used; repeat the command", command.Sequence))
			}
			c.broadcastItem(item)
			if current, err := c.readStatus(ctx); err == nil && !isSequenceTaken {
				status, isSequenceTaken = current, current.AdminSequence >= command.Sequence
			}
			sendTime = time.Now()
		}
		for position < c.getCertifiedSize() {
			records, err := c.readCertifiedLog(ctx, position, maxLogReadCount)
			if err != nil {
				return nil, err
			}
			position += uint64(len(records))
			for _, proven := range records {
				if admin := proven.entry.Admin; admin != nil && admin.Command.Sequence == command.Sequence {
					event := proven.buildEvent()
					return &event, checkCommandOutcome(command, admin)
				}
			}
		}
		if err := c.client.sleepUnlessClosed(ctx, pollInterval); err != nil {
			return nil, c.explainFailure(err)
		}
	}
}

// broadcastItem gives item to f+1 nodes, so to at least one honest one.
func (c *committee) broadcastItem(item *wire.Item) {
	var chosen replicaset.Set
	for range c.witnessCount {
		n := c.entryRanking.chooseNode(chosen, len(c.nodes))
		chosen.Add(n.index)
		n.startCall(func(ctx context.Context) { _, _ = n.getService().Submit(ctx, item) })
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
