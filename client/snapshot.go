package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// snapshotPartBytes is the size of every part of a snapshot except the last.
const snapshotPartBytes = 1 << 20

// ReadSnapshot returns the newest certified snapshot of one node, for an archive. It returns a nil note unless that
// follows knownCommitIndex in the current log generation. The node is random, so a faulty one wastes only some calls.
func (c *Client) ReadSnapshot(ctx context.Context, committee int, knownCommitIndex uint64) (note, body []byte, err error) {
	if err := c.checkCommittee(committee); err != nil {
		return nil, nil, err
	}
	target := c.committees[committee]
	nodes := slices.DeleteFunc(slices.Clone(target.GetVoters().Nodes), func(n *quorumclient.Node) bool { return !n.IsResponsive() })
	if len(nodes) == 0 {
		return nil, nil, target.ExplainFailure(ErrUnavailable)
	}
	n := nodes[rand.N(len(nodes))]
	readPart := func(commitIndex, offset uint64) (*wire.SnapshotPart, error) {
		ctx, cancel := context.WithTimeout(ctx, DefaultReadTimeout)
		defer cancel()
		return n.GetService().GetSnapshot(ctx, &wire.SnapshotRequest{CommitIndex: commitIndex, Offset: offset})
	}
	offer, err := readPart(0, 0)
	asserted, _ := checkpoint.ParseUnverified(offer.GetCheckpoint()) // A node without a snapshot sends no note.
	if err != nil || asserted.CommitIndex <= knownCommitIndex || asserted.Generation != target.GetGeneration() {
		return nil, nil, err
	}
	certified, err := target.GetChain().VerifyNote(offer.Checkpoint)
	if err != nil {
		return nil, nil, err
	}
	for uint64(len(body)) < certified.StateLength {
		part, err := readPart(certified.CommitIndex, uint64(len(body)))
		if err != nil {
			return nil, nil, err
		}
		if body = append(body, part.Data...); len(part.Data) < snapshotPartBytes {
			break
		}
	}
	if sha256.Sum256(body) != certified.StateDigest {
		return nil, nil, n.ReportInvalidReply(errors.New("the snapshot does not have the certified digest"))
	}
	return offer.Checkpoint, body, nil
}
