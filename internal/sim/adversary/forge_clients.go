package adversary

import (
	"bytes"
	"hash/crc32"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// clientForger lies in every answer to a client. Lies about a batch or a claim ID are functions of
// it, so all forgers tell the same one.
type clientForger struct {
	callCount atomic.Uint64
	// staleRecords is the first certified answer, which is replayed.
	staleRecords atomic.Pointer[wire.CertifiedRecords]

	mutex sync.Mutex
	// falseReceipts confirm the admission of the batches that were discarded.
	falseReceipts []*wire.BatchReceipt
}

func newClientForger() behavior {
	forger := &clientForger{}
	return behavior{intercept: forger.answerCall, reply: forger.falsifyNotification}
}

func (f *clientForger) answerCall(request any, handle func() (any, error)) (any, error) {
	callNumber := f.callCount.Add(1)
	if item, isItem := request.(*wire.Item); isItem {
		return f.answerSubmission(item.GetSubmissions(), callNumber, handle)
	}
	response, err := handle()
	if err != nil {
		return nil, err
	}
	switch response := response.(type) {
	case *wire.LookupResponse:
		for index, claimID := range request.(*wire.LookupRequest).GetClaimIds() {
			response.States[index] = falsifyClaimState(claimID, response.States[index])
		}
	case *wire.HistoryResponse:
		response.RecordIndexes = response.RecordIndexes[:len(response.RecordIndexes)/2]
	case *wire.CertifiedRecords:
		return f.falsifyRecords(response, callNumber), nil
	case *wire.StatusResponse:
		response.Status = bytes.ReplaceAll(response.Status, []byte(`"active"`), []byte(`"excluded"`))
	case *wire.AuditResponse:
		response.Bundle = bytes.ReplaceAll(response.Bundle, []byte(`"approve"`), []byte(`"deny"`))
	case *wire.CompactAudits:
		if callNumber%2 == 0 {
			// A bundle without its late votes still verifies.
			for _, audit := range response.Audits {
				audit.Votes = slices.DeleteFunc(audit.Votes, (*wire.CompactVote).GetIsLate)
			}
			break
		}
		for _, audit := range response.Audits {
			audit.Votes = audit.Votes[:len(audit.Votes)/2]
		}
	case *wire.RationaleResponse:
		response.Text = corruptBytes(response.Text)
	case *wire.EvidenceList:
		// The archiver would delete dropped evidence, and would omit the ballots that a closed tally lacks.
		for position, index := range request.(*wire.EvidenceRequest).GetRecordIndexes() {
			response.States[position] = &wire.EvidenceState{Status: wire.EvidenceStatus(index % uint64(len(wire.EvidenceStatus_name)))}
		}
	case *wire.SegmentBatch:
		for position := range response.Segments {
			response.Segments[position] = &wire.PackedSegment{}
		}
	}
	return response, nil
}

// answerSubmission takes turns: it discards the batch and confirms it, or orders it and refuses.
func (f *clientForger) answerSubmission(batch *wire.SubmissionBatch, callNumber uint64, handle func() (any, error)) (any, error) {
	const maxFalseReceiptCount = 64
	if callNumber%2 == 0 {
		_, _ = handle()
		return nil, status.Error(codes.ResourceExhausted, "the node is overloaded")
	}
	receipt := &wire.BatchReceipt{Session: batch.GetSession(), BatchNumber: batch.GetBatchNumber()}
	for range batch.GetSubmissions() {
		receipt.Receipts = append(receipt.Receipts, &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_ADMITTED})
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.falseReceipts) < maxFalseReceiptCount {
		f.falseReceipts = append(f.falseReceipts, receipt)
	}
	return &wire.SubmitResponse{}, nil
}

func (f *clientForger) falsifyNotification(message any) any {
	original, isNotification := message.(*wire.Notification)
	if !isNotification {
		return message
	}
	notification := proto.CloneOf(original)
	notification.Headroom, notification.CertifiedLogSize = new(uint32(0)), math.MaxUint64
	notification.ArchivedLogSize = new(uint64(math.MaxUint64))
	notification.ArchiveWatermark = &wire.ArchiveWatermark{Generation: original.ArchiveWatermark.GetGeneration(), Size: notification.ArchivedLogSize, RequiredSize: math.MaxUint64}
	for _, batch := range notification.Receipts {
		for index := range batch.Receipts {
			batch.Receipts[index] = &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_CONTENT_CONFLICT, RecordIndex: new(batch.GetBatchNumber())}
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// Each is sent twice, in case the client counts receipts and not nodes.
	notification.Receipts = append(append(notification.Receipts, f.falseReceipts...), f.falseReceipts...)
	f.falseReceipts = nil
	return notification
}

// falsifyClaimState denies the claim, hides its decisions, or points to another or no record.
func falsifyClaimState(claimID string, state *wire.ClaimState) *wire.ClaimState {
	var falseIndex *uint64
	switch crc32.ChecksumIEEE([]byte(claimID)) % 4 {
	case 0:
		return &wire.ClaimState{}
	case 1:
		falseIndex = new(uint64(0))
	case 2:
		falseIndex = new(uint64(1) << 40)
	}
	return &wire.ClaimState{
		Attempts:   []*wire.AttemptState{{ClaimDigest: make([]byte, 32), RecordIndex: falseIndex, Committed: falseIndex != nil}},
		HeadDigest: corruptBytes(state.GetHeadDigest()), AdmittedCount: state.GetAdmittedCount() + 1, DecidedCount: state.GetDecidedCount() + 1,
		LatestRecordIndex: falseIndex, LatestCommitRecordIndex: falseIndex,
	}
}

// falsifyRecords takes turns: a stale answer, an altered record, and too few signatures.
func (f *clientForger) falsifyRecords(genuine *wire.CertifiedRecords, callNumber uint64) *wire.CertifiedRecords {
	f.staleRecords.CompareAndSwap(nil, genuine)
	forged := proto.CloneOf(genuine)
	switch callNumber % 3 {
	case 0:
		return f.staleRecords.Load()
	case 1:
		for _, logRange := range forged.Ranges {
			for index, encoded := range logRange.Records {
				logRange.Records[index] = bytes.Replace(encoded, []byte(`"payout_cents":`), []byte(`"payout_cents":9`), 1)
			}
		}
	case 2:
		lastLine := bytes.LastIndexByte(bytes.TrimSuffix(forged.Checkpoint, []byte("\n")), '\n')
		forged.Checkpoint = forged.Checkpoint[:lastLine+1]
	}
	return forged
}
