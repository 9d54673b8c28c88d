package auditlog

import (
	"fmt"
	"slices"
	"sync"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/proof"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// AppendBlock stores the items at retainedIndexes, and only the subtree hashes of the others, so
// that a replica cannot fill the disks by padding a block that holds one valid vote. If separatesSubmissions
// is set, it stores the arguments of AddSubmission instead of the batches.
func (l *Log) AppendBlock(delivered *block.Block, retainedIndexes []uint32, separatesSubmissions bool) {
	if separatesSubmissions {
		retainedIndexes = slices.DeleteFunc(retainedIndexes, func(index uint32) bool { return isBatch(delivered.Items[index]) })
	} else {
		l.submissions, l.texts = nil, nil
	}
	header := delivered.Header
	archived := &wire.ArchivedBlock{
		Header: &wire.BlockHeader{
			Epoch: header.Epoch, Round: header.Round, Author: header.Author, Incarnation: header.Incarnation,
			Watermark: header.Watermark, Signature: header.Signature, ParentsDigest: header.ParentsDigest, ItemCount: header.ItemCount,
		},
		Items:       selectItems(delivered.Items, retainedIndexes),
		ItemIndexes: retainedIndexes,
		Submissions: l.submissions,
	}
	redactLateVotes(archived)
	if nodeIDs := listOmittedNodes(archived); nodeIDs != nil {
		tree := payloadTree{}
		for index, item := range delivered.Items {
			if _, isRetained := slices.BinarySearch(retainedIndexes, uint32(index)); !isRetained {
				tree.addItem(uint64(index), item)
			}
		}
		archived.OmittedHashes = tree.computeHashes(nodeIDs)
	}
	l.appendEntry(&wire.ArchiveEntry{Kind: &wire.ArchiveEntry_Block{Block: archived}, SubmissionTexts: l.texts}, l.state.TimeMs)
	l.submissions, l.texts = nil, nil
	// A resolution has no votes, but an entry of the same form locates its claim and its note.
	for _, overturn := range l.overturns {
		l.appendTallyEntry(overturn, l.state.TimeMs)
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

// listOmittedNodes returns the largest perfect subtrees that hold no retained item. A block without items needs no proof.
func listOmittedNodes(archived *wire.ArchivedBlock) (nodeIDs []compact.NodeID) {
	if len(archived.ItemIndexes) == 0 {
		return nil
	}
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
	t[compact.NewNodeID(0, index)] = merklelog.Hasher{}.HashLeaf(item)
}

func (t payloadTree) computeHash(nodeID compact.NodeID) []byte {
	if hash, found := t[nodeID]; found || nodeID.Level == 0 {
		return hash
	}
	t[nodeID] = merklelog.Hasher{}.HashChildren(
		t.computeHash(compact.NewNodeID(nodeID.Level-1, 2*nodeID.Index)),
		t.computeHash(compact.NewNodeID(nodeID.Level-1, 2*nodeID.Index+1)))
	return t[nodeID]
}

func (t payloadTree) computeHashes(nodeIDs []compact.NodeID) (hashes [][]byte) {
	for _, nodeID := range nodeIDs {
		hashes = append(hashes, t.computeHash(nodeID))
	}
	return hashes
}

func newPayloadTree(archived *wire.ArchivedBlock) payloadTree {
	tree := make(payloadTree, 2*len(archived.Items))
	for position, index := range archived.ItemIndexes {
		if textPosition, hasText := findLateVoteText(archived, index); hasText {
			tree[compact.NewNodeID(0, uint64(index))] = archived.Submissions[textPosition].TextDigest
		} else {
			tree.addItem(uint64(index), archived.Items[position])
		}
	}
	for position, nodeID := range listOmittedNodes(archived) {
		tree[nodeID] = archived.OmittedHashes[position]
	}
	return tree
}

// openedBlock is a decoded audit log entry. Its tree is built by the first proof.
type openedBlock struct {
	entryIndex uint64
	archived   *wire.ArchivedBlock
	texts      [][]byte
	byteCount  int64
	// proofMutex guards tree, root and the payload root of the header.
	proofMutex sync.Mutex
	tree       payloadTree
	root       []byte
}

func (r Reader) openArchivedBlock(entryIndex uint64) (*openedBlock, error) {
	if r.isCaching && entryIndex >= r.firstIndex.Load() {
		if opened, found := r.blockCache.Get(entryIndex); found {
			return opened, nil
		}
	}
	entry, err := r.readEntry(entryIndex)
	if err != nil {
		return nil, err
	}
	opened := &openedBlock{entryIndex: entryIndex, archived: entry.GetBlock(), texts: entry.SubmissionTexts}
	if r.isCaching {
		r.blockCache.addBlock(opened, entry.SizeVT())
	}
	return opened, nil
}

func (b *openedBlock) findItem(itemIndex uint32) ([]byte, error) {
	position, found := slices.BinarySearch(b.archived.GetItemIndexes(), itemIndex)
	if !found {
		return nil, fmt.Errorf("audit log entry %d has no item %d, so it is void and %w", b.entryIndex, itemIndex, ErrNotStored)
	}
	return b.archived.Items[position], nil
}

// ProveVote returns the vote at a location with its inclusion proof in the signed block.
func (r Reader) ProveVote(vote *wire.TallyVote) (record.VoteProof, error) {
	opened, err := r.openArchivedBlock(vote.ArchiveIndex)
	if err != nil {
		return record.VoteProof{}, err
	}
	return opened.proveItem(vote.ItemIndex)
}

// ReadVoteItem returns the signed item of vote, without the cost of a proof.
func (r Reader) ReadVoteItem(vote *wire.TallyVote) ([]byte, error) {
	opened, err := r.openArchivedBlock(vote.ArchiveIndex)
	if err != nil {
		return nil, err
	}
	return opened.findSignedItem(vote.ItemIndex)
}

func (b *openedBlock) proveItem(itemIndex uint32) (record.VoteProof, error) {
	item, err := b.findSignedItem(itemIndex)
	if err != nil {
		return record.VoteProof{}, err
	}
	b.proofMutex.Lock()
	defer b.proofMutex.Unlock()
	archived := b.archived
	if b.tree == nil {
		b.tree = newPayloadTree(archived)
	}
	index, itemCount := uint64(itemIndex), uint64(archived.Header.ItemCount)
	nodes, err := proof.Inclusion(index, itemCount)
	if err != nil {
		return record.VoteProof{}, err
	}
	hashes := make([][]byte, len(nodes.IDs))
	for position, nodeID := range nodes.IDs {
		hashes[position] = b.tree.computeHash(nodeID)
	}
	hasher := merklelog.Hasher{}
	if hashes, err = nodes.Rehash(hashes, hasher.HashChildren); err != nil {
		return record.VoteProof{}, err
	}
	if b.root == nil {
		b.root, err = proof.RootFromInclusionProof(hasher, index, itemCount, hasher.HashLeaf(item), hashes)
		archived.Header.PayloadRoot = b.root
	}
	return record.VoteProof{Header: evidence.NewBlockHeader(archived.Header), Item: item, Index: int(index), Proof: hashes}, err
}
