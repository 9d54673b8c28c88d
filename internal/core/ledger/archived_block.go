package ledger

import (
	"fmt"
	"slices"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// archiveBlock stores the items at retainedIndexes, and only the subtree hashes of the others, so
// that a replica cannot fill the disks by padding a block that holds one valid vote.
func (l *Ledger) archiveBlock(delivered *block.Block, retainedIndexes []uint32) {
	header := delivered.Header
	archived := &wire.ArchivedBlock{
		Header: &wire.BlockHeader{
			Epoch: header.Epoch, Round: header.Round, Author: header.Author, Incarnation: header.Incarnation,
			Watermark: header.Watermark, Signature: header.Signature, ParentsDigest: header.ParentsDigest, ItemCount: header.ItemCount,
		},
		Items:       selectItems(delivered.Items, retainedIndexes),
		ItemIndexes: retainedIndexes,
	}
	if nodeIDs := listOmittedNodes(archived); nodeIDs != nil {
		tree := payloadTree{}
		for index, item := range delivered.Items {
			if _, isRetained := slices.BinarySearch(retainedIndexes, uint32(index)); !isRetained {
				tree.addItem(uint64(index), item)
			}
		}
		for _, nodeID := range nodeIDs {
			archived.OmittedHashes = append(archived.OmittedHashes, tree.computeHash(nodeID))
		}
	}
	entry := &wire.ArchiveEntry{Kind: &wire.ArchiveEntry_Block{Block: archived}}
	archiveIndex, encoded := l.chainArchiveEntry(entry)
	l.shared.raiseQuota(delivered.Author, archived.Items)
	if blockID := block.BuildID(delivered.Epoch, delivered.Reference); l.shared.knownIDs.Contains(string(blockID)) {
		archived.Items, archived.SharedBlockId = nil, blockID
		encoded = wire.Encode(entry)
	}
	l.writeArchiveEntry(archiveIndex, encoded, entry)
	// An overturn has no votes, but an entry of the same form lets ReadOverturnClaim find its claim.
	for _, overturn := range l.overturns {
		l.appendTallyEntry(overturn)
	}
	l.overturns = nil
}

func selectItems(items [][]byte, indexes []uint32) [][]byte {
	selected := make([][]byte, len(indexes))
	for position, index := range indexes {
		selected[position] = items[index]
	}
	return selected
}

// listOmittedNodes returns the largest perfect subtrees that hold no retained item.
func listOmittedNodes(archived *wire.ArchivedBlock) (nodeIDs []compact.NodeID) {
	begin := uint64(0)
	for _, index := range archived.ItemIndexes {
		nodeIDs = compact.RangeNodes(begin, uint64(index), nodeIDs)
		begin = uint64(index) + 1
	}
	return compact.RangeNodes(begin, uint64(archived.Header.ItemCount), nodeIDs)
}

// payloadTree holds nodes of a payload's Merkle tree that together cover every item.
type payloadTree map[compact.NodeID][]byte

func (t payloadTree) addItem(index uint64, item []byte) {
	t[compact.NewNodeID(0, index)] = rfc6962.DefaultHasher.HashLeaf(item)
}

func (t payloadTree) computeHash(nodeID compact.NodeID) []byte {
	if hash, found := t[nodeID]; found || nodeID.Level == 0 {
		return hash
	}
	return rfc6962.DefaultHasher.HashChildren(
		t.computeHash(compact.NewNodeID(nodeID.Level-1, 2*nodeID.Index)),
		t.computeHash(compact.NewNodeID(nodeID.Level-1, 2*nodeID.Index+1)))
}

// readItem returns an archived block and its item at itemIndex.
func (l *Ledger) readItem(archiveIndex uint64, itemIndex uint32) (*wire.ArchivedBlock, []byte, error) {
	entry, err := l.readArchiveEntry(archiveIndex)
	if err != nil {
		return nil, nil, err
	}
	archived := entry.GetBlock()
	position, found := slices.BinarySearch(archived.GetItemIndexes(), itemIndex)
	if !found {
		return nil, nil, fmt.Errorf("archive entry %d has no item %d", archiveIndex, itemIndex)
	}
	return archived, archived.Items[position], nil
}

func (l *Ledger) proveArchivedVote(vote *wire.TallyVote) (record.VoteProof, error) {
	archived, item, err := l.readItem(vote.ArchiveIndex, vote.ItemIndex)
	if err != nil {
		return record.VoteProof{}, err
	}
	tree := payloadTree{}
	for position, index := range archived.ItemIndexes {
		tree.addItem(uint64(index), archived.Items[position])
	}
	for position, nodeID := range listOmittedNodes(archived) {
		tree[nodeID] = archived.OmittedHashes[position]
	}
	index, itemCount := uint64(vote.ItemIndex), uint64(archived.Header.ItemCount)
	nodes, err := proof.Inclusion(index, itemCount)
	if err != nil {
		return record.VoteProof{}, err
	}
	hashes := make([][]byte, len(nodes.IDs))
	for position, nodeID := range nodes.IDs {
		hashes[position] = tree.computeHash(nodeID)
	}
	hasher := rfc6962.DefaultHasher
	if hashes, err = nodes.Rehash(hashes, hasher.HashChildren); err != nil {
		return record.VoteProof{}, err
	}
	archived.Header.PayloadRoot, err = proof.RootFromInclusionProof(hasher, index, itemCount, hasher.HashLeaf(item), hashes)
	return record.VoteProof{Header: evidence.NewBlockHeader(archived.Header), Item: item, Index: int(index), Proof: hashes}, err
}

// claimReader reads archived claims. It keeps the last batch, which neighbouring tallies share.
type claimReader struct {
	ledger   *Ledger
	location *wire.ItemLocation
	batch    *wire.SubmissionBatch
}

func (r *claimReader) readClaim(stored *wire.Tally) (*claim.Claim, error) {
	if !stored.ClaimLocation.EqualVT(r.location) {
		_, encoded, err := r.ledger.readItem(stored.ClaimLocation.ArchiveIndex, stored.ClaimLocation.ItemIndex)
		if err != nil {
			return nil, err
		}
		var item wire.Item
		if err := item.UnmarshalVTUnsafe(encoded); err != nil {
			return nil, err
		}
		r.location, r.batch = stored.ClaimLocation, item.GetSubmissions()
	}
	return claim.Parse(r.batch.GetSubmissions()[stored.SubmissionIndex].Claim)
}
