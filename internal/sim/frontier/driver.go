package frontier

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/record"
)

const (
	// commitInterval is the simulated time between two commits, and so the resolution of the
	// arrival order of votes.
	commitInterval        = 250 * time.Millisecond
	roundsPerCommit       = 10
	startUnixMilliseconds = 1_800_000_000_000
	expiryCommits         = uint64(20 * time.Second / commitInterval)
)

// ledgerDriver takes the place of the network and consensus: it packs submissions and votes into
// one block per replica and commit, and executes them on the production ledger. The blocks are
// unsigned, as the ledger leaves block signatures to consensus.
type ledgerDriver struct {
	ledger    *ledger.Ledger
	sink      *recordSink
	clientKey ed25519.PrivateKey
	// stopped holds the replicas that propose no blocks.
	stopped       replicaset.Set
	submissions   []*wire.Submission
	adminSequence uint64
	// items holds the votes of each future commit, by replica.
	items map[uint64][][][]byte
	// admissionCounts holds the count after each of the latest commits, for the watermarks.
	admissionCounts [expiryCommits]uint64
}

func newLedgerDriver(s *scenario.Scenario, policy *checker.Policy, sink *recordSink) (*ledgerDriver, error) {
	var committee cluster.Committee
	for index, replica := range s.ListReplicas() {
		verifierKey := simkeys.FormatVerifierKey(index, simkeys.DeriveKey(fmt.Sprint("replica ", index)))
		committee.Replicas = append(committee.Replicas, cluster.Replica{
			Index: index, Family: replica.Family, Temperature: replica.Temperature, VerifierKey: verifierKey,
		})
	}
	clientKey := simkeys.DeriveKey("client")
	publicKey := signing.GetPublicKey(clientKey)
	config := &cluster.Config{
		RulesVersion: rules.LatestVersion,
		Version:      cluster.FormatVersion, ID: "frontier", Simulated: true, AdminKey: publicKey, Policy: policy.GetDocument(),
		ClientKeys: []cluster.ClientKey{{Name: "client", PublicKey: publicKey}}, Committees: []cluster.Committee{committee},
	}
	opened, err := ledger.Open(config, 0, sink)
	return &ledgerDriver{ledger: opened, sink: sink, clientKey: clientKey, items: map[uint64][][][]byte{}}, err
}

// getElapsed returns the simulated time of the next commit.
func (d *ledgerDriver) getElapsed() time.Duration {
	return time.Duration(d.ledger.GetCommitIndex()) * commitInterval
}

// addSubmission admits submitted in the next commit.
func (d *ledgerDriver) addSubmission(submitted *claim.Claim) {
	d.submissions = append(d.submissions, &wire.Submission{Claim: submitted.Encode()})
}

// addVote delivers vote in the first commit that is more than latency after the next one.
func (d *ledgerDriver) addVote(replica int, vote *wire.Vote, latency time.Duration) {
	commitIndex := d.ledger.GetCommitIndex() + uint64(latency/commitInterval) + 1
	items := d.getItems(commitIndex)
	items[replica] = append(items[replica], wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: vote}}))
}

// addAdminCommand delivers command in the next commit. Every replica carries it, because some are stopped or excluded.
func (d *ledgerDriver) addAdminCommand(command record.AdminCommand) error {
	d.adminSequence++
	command.Sequence = d.adminSequence
	encoded, err := json.Marshal(command)
	signature := signing.Sign(d.clientKey, signing.DomainAdmin, d.ledger.GetMembership().Origin, sha256.Sum256(encoded))
	items := d.getItems(d.ledger.GetCommitIndex())
	for replica := range items {
		items[replica] = append(items[replica], wire.Encode(&wire.Item{Kind: &wire.Item_Admin{Admin: &wire.SignedAdminCommand{Command: encoded, Signature: signature}}}))
	}
	return err
}

func (d *ledgerDriver) getItems(commitIndex uint64) [][][]byte {
	if d.items[commitIndex] == nil {
		d.items[commitIndex] = make([][][]byte, d.ledger.GetMembership().GetSize())
	}
	return d.items[commitIndex]
}

// executeCommit executes the next commit, and returns the records that it appended to the log.
func (d *ledgerDriver) executeCommit() (entries []record.Entry, err error) {
	commitIndex := d.ledger.GetCommitIndex()
	effects, err := d.ledger.Execute(d.buildBlocks(commitIndex))
	if err != nil {
		return nil, err
	}
	if len(effects.Admitted) != len(d.submissions) {
		return nil, fmt.Errorf("commit %d admitted %d of %d claims", commitIndex, len(effects.Admitted), len(d.submissions))
	}
	d.submissions = nil
	delete(d.items, commitIndex)
	d.admissionCounts[commitIndex%expiryCommits] = d.ledger.GetAdmissionCount()

	for _, encoded := range d.sink.takeRecords() {
		entry, err := record.Decode(encoded)
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	if effects.SnapshotDue {
		_, err = d.ledger.SaveSnapshot(nil)
	}
	return entries, err
}

func (d *ledgerDriver) buildBlocks(commitIndex uint64) []*block.Block {
	var blocks []*block.Block
	hasPendingBatch := len(d.submissions) > 0
	round, watermark := (commitIndex+1)*roundsPerCommit, d.admissionCounts[commitIndex%expiryCommits]
	report := d.encodeReport(commitIndex)
	for author, items := range d.getItems(commitIndex) {
		if d.stopped.Contains(author) {
			continue
		}
		if hasPendingBatch && !d.ledger.IsExcluded(author) {
			items, hasPendingBatch = append(items, d.encodeBatch(commitIndex)), false
		}
		items = append(items, report)
		blocks = append(blocks, &block.Block{
			Reference: block.Reference{Round: round, Author: author}, Watermark: watermark, Items: items,
			Header: &wire.BlockHeader{Round: round, Author: uint32(author), Watermark: watermark, ItemCount: uint32(len(items))},
		})
	}
	return blocks
}

// encodeReport returns the report of every running replica. Stopped replicas are absent at once.
func (d *ledgerDriver) encodeReport(commitIndex uint64) []byte {
	getAdmissionCount := func(age time.Duration) uint64 {
		return d.admissionCounts[(commitIndex+expiryCommits-uint64(age/commitInterval))%expiryCommits]
	}
	window := d.ledger.GetPolicy().GetAnswerWindow()
	return wire.Encode(&wire.Item{Kind: &wire.Item_Report{Report: &wire.Report{
		WindowWatermark: getAdmissionCount(window), UnixMilliseconds: startUnixMilliseconds + d.getElapsed().Milliseconds(),
		UnreachableMask: uint64(d.stopped), AbsentMask: uint64(d.stopped),
	}}})
}

func (d *ledgerDriver) encodeBatch(batchNumber uint64) []byte {
	batch := &wire.SubmissionBatch{ClientKey: signing.GetPublicKey(d.clientKey), BatchNumber: batchNumber, Submissions: d.submissions}
	batch.Signature = signing.Sign(d.clientKey, signing.DomainSubmission, d.ledger.GetMembership().Origin, signing.HashSubmissionBatch(batch))
	return wire.Encode(&wire.Item{Kind: &wire.Item_Submissions{Submissions: batch}})
}
