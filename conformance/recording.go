package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"
	"time"
)

const recordingVersion = 3

// Operation kinds.
const (
	kindSubmit       = "submit"
	kindBatch        = "amendments"
	kindInvalid      = "invalid"
	kindGet          = "get"
	kindLatest       = "latest"
	kindHistory      = "history"
	kindAudit        = "audit"
	kindEvidence     = "evidence"
	kindStatus       = "status"
	kindReadiness    = "readiness"
	kindSecondToken  = "second_token"
	kindFeed         = "feed"
	kindFilteredFeed = "filtered_feed"
	kindPayments     = "payments"
	kindQueue        = "queue"
	kindResolve      = "resolve"
	kindReview       = "review"
	// kindTransfers is no request. It records the transfers of one pass of the payer.
	kindTransfers = "transfers"
	kindFinalFeed = "final_feed"
	kindWaiting   = "waiting"
	// kindAdmin is a command of `quorate admin`. Its Purpose is the command's name, and its RawRequest has the arguments.
	kindAdmin = "admin"
	// kindEviction is a reading of the nodes' metrics.
	kindEviction = "eviction"
	// These kinds read an object from the bucket.
	kindArchivedCheckpoint = "archived_checkpoint"
	kindArchivedBundle     = "archived_bundle"
	kindArchivedIndex      = "archived_index"
)

// operation is one HTTP request and its response. Times are Unix times that advance with the
// recorder's monotonic clock. Status is 0 if no response arrived, and UploadEnd if the request was not written.
type operation struct {
	Version        int                `json:"version"`
	Kind           string             `json:"kind"`
	Purpose        string             `json:"purpose,omitempty"`
	Gateway        int                `json:"gateway"`
	Path           string             `json:"path"`
	ClaimID        string             `json:"claim_id,omitempty"`
	Claim          *claim             `json:"claim,omitempty"`
	PredecessorID  string             `json:"predecessor_id,omitempty"`
	Batch          []claim            `json:"batch,omitempty"`
	Resolution     *resolutionRequest `json:"resolution,omitempty"`
	Transfers      []transfer         `json:"transfers,omitempty"`
	RawRequest     string             `json:"raw_request,omitempty"`
	OmitsToken     bool               `json:"omits_token,omitempty"`
	ExpectedStatus int                `json:"expected_status,omitempty"`
	IsFinal        bool               `json:"is_final,omitempty"`
	IsAbandoned    bool               `json:"is_abandoned,omitempty"`
	FirstIndex     int                `json:"first_index,omitempty"`
	EvictedTime    time.Duration      `json:"evicted_time,omitempty"`
	Start          time.Duration      `json:"start"`
	UploadEnd      time.Duration      `json:"upload_end,omitempty"`
	End            time.Duration      `json:"end"`
	Status         int                `json:"status"`
	RetryAfter     string             `json:"retry_after,omitempty"`
	Error          string             `json:"error,omitempty"`

	Body json.RawMessage `json:"body,omitempty"`
	// NewEpochChains defines the next numbers of the epochChainTable, and epochChains holds all definitions so far.
	NewEpochChains []json.RawMessage `json:"new_epoch_chains,omitempty"`
	epochChains    []json.RawMessage

	// The checker derives these fields from Body.
	entries []*entry
	// lateDissent and finalization belong to the first of entries.
	lateDissent, finalization *entry
	// erasure is the command that a history shows.
	erasure *entry
	// content is the object of a read of the bucket.
	content         []byte
	code            string
	batchResult     batchResult
	summary         responseSummary
	status          committeeStatus
	verificationErr error
	// queueItemCount includes the items of other committees.
	queueItemCount int
	// isVoid is true if an accepted loss has voided the response.
	isVoid bool
	// hasVoidCursor is true if the previous page of the same reader is void.
	hasVoidCursor bool
}

func (o *operation) String() string {
	return fmt.Sprintf("%s %s (gateway %d, %.3f to %.3f, status %d %s)", o.Kind, o.ClaimID, o.Gateway,
		o.Start.Seconds(), o.End.Seconds(), o.Status, o.code)
}

// writeRecording writes gzip-compressed JSON Lines until operations is closed.
func writeRecording(output io.Writer, operations <-chan *operation) error {
	compressor, err := gzip.NewWriterLevel(output, gzip.BestSpeed)
	encoder := json.NewEncoder(compressor)
	encoder.SetEscapeHTML(false)
	chains := epochChainTable{}
	for o := range operations {
		if err == nil {
			err = encoder.Encode(chains.replaceChains(*o))
		}
	}
	return errors.Join(err, compressor.Close())
}

// readRecording returns the operations in file order, after calling prepare on each in parallel.
func readRecording(path string, prepare func(*operation)) ([]*operation, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	queue := make(chan *operation, 1024)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer close(queue)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for o := range queue {
				prepare(o)
			}
		})
	}
	var operations []*operation
	var epochChains []json.RawMessage
	for decoder := json.NewDecoder(decompressor); ; {
		o := &operation{}
		switch err := decoder.Decode(o); {
		case errors.Is(err, io.EOF):
			return operations, nil
		case err != nil:
			return nil, fmt.Errorf("%s: %w", path, err)
		case o.Version != recordingVersion:
			return nil, fmt.Errorf("%s has version %d, expected %d", path, o.Version, recordingVersion)
		}
		epochChains = append(epochChains, o.NewEpochChains...)
		o.epochChains, operations = epochChains, append(operations, o)
		queue <- o
	}
}
