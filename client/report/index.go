package report

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/record"
)

const (
	feedPageSize = 2000
	// followInterval separates the passes of the background reader, so that it reads a busy log in large pages.
	followInterval = time.Second
	// catchUpTimeout is how long a query waits for the index to reach the end of the log.
	catchUpTimeout = 8 * time.Second
	closeTimeout   = 3 * time.Second
	// minAvailableBytes covers the flushes and compactions in progress, and leaves space for a gateway's checkpoints and access log.
	minAvailableBytes = 256 << 20
)

// Source is the part of *client.Client that an Index uses.
type Source interface {
	ReadFeed(ctx context.Context, cursor string, limit int) (client.Page, error)
	GetTailCursor(ctx context.Context, recordCount uint64) (string, error)
	CompareFamilies(ctx context.Context, claimID string, answer record.ReviewAnswer) ([]client.FamilyAnswer, error)
	FindCommittee(claimID string) int
	GetCommitteeCount() int
	IsSimulated() bool
}

// Index follows the log of a cluster in the background. It is safe for concurrent use.
type Index struct {
	source       Source
	directory    string
	logger       *slog.Logger
	getDiskUsage func(path string) (vfs.DiskUsage, error)
	// lifetime ends at Close, or when the database has failed.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	// queries is held for reading by each query, and for writing while the database closes.
	queries sync.RWMutex
	// catchUps passes the queries to the goroutine that writes the database.
	catchUps chan catchUp
	stopped  chan struct{}

	mutex sync.Mutex
	// indexedTime is the time of the newest indexed record.
	indexedTime time.Time
}

// catchUp is a query's request for a snapshot that holds every record before endCursor.
type catchUp struct {
	ctx       context.Context
	endCursor string
	result    chan catchUpResult
}

type catchUpResult struct {
	view view
	err  error
}

// view is what one query reads.
type view struct {
	*pebble.Snapshot
	database *pebble.DB
}

// Open starts an index in directory, which it creates. Several indexes may share a directory. It does not
// wait for the disk or the nodes; the queries report their failures. logger may be nil.
func Open(directory string, source Source, logger *slog.Logger) *Index {
	return startIndex(directory, source, cmp.Or(logger, slog.Default()), vfs.Default.GetDiskUsage)
}

func startIndex(directory string, source Source, logger *slog.Logger, getDiskUsage func(string) (vfs.DiskUsage, error)) *Index {
	x := &Index{source: source, directory: directory, logger: logger, getDiskUsage: getDiskUsage, catchUps: make(chan catchUp), stopped: make(chan struct{})}
	x.lifetime, x.endLifetime = context.WithCancelCause(context.Background())
	go x.runWriter()
	return x
}

// Close ends all queries, and waits up to closeTimeout until the index is saved. An unsaved index reads its newest records again.
func (x *Index) Close() {
	x.endLifetime(errors.New("the index is closed"))
	select {
	case <-x.stopped:
	case <-time.After(closeTimeout):
	}
}

// runWriter is the only goroutine that opens the database and applies records, so a stalled disk blocks no other.
func (x *Index) runWriter() {
	defer close(x.stopped)
	var opened *store
	var waiting []catchUp
	for isBehind := true; x.lifetime.Err() == nil; {
		waiting = x.receiveCatchUps(waiting, !isBehind)
		var err error
		if opened == nil {
			opened, err = openStore(x.directory, x.logger, x.endLifetime)
		}
		var recordCount int
		if err == nil {
			recordCount, err = x.indexPage(opened)
		}
		waiting = answerCatchUps(waiting, opened, err)
		// A node may send short pages, so only a page with very few records suggests the end of the log.
		if isBehind = err == nil && recordCount >= feedPageSize/10; err == nil && recordCount == 0 && len(waiting) > 0 {
			delay.Sleep(x.lifetime, 10*time.Millisecond)
		}
	}
	if opened != nil {
		x.queries.Lock()
		defer x.queries.Unlock()
		opened.close(x.logger)
	}
}

// receiveCatchUps adds the queued requests to waiting. If there is none, and mayWait is set, it waits for one or for followInterval.
func (x *Index) receiveCatchUps(waiting []catchUp, mayWait bool) []catchUp {
	if mayWait && len(waiting) == 0 {
		select {
		case request := <-x.catchUps:
			waiting = append(waiting, request)
		case <-time.After(followInterval):
		case <-x.lifetime.Done():
		}
	}
	for {
		select {
		case request := <-x.catchUps:
			waiting = append(waiting, request)
		default:
			return waiting
		}
	}
}

// answerCatchUps returns the requests that need further pages. err is that of the page that has just been read.
func answerCatchUps(waiting []catchUp, opened *store, err error) (remaining []catchUp) {
	for _, request := range waiting {
		result := catchUpResult{err: err}
		if err == nil && !client.HasReachedCursor(opened.cursor, request.endCursor) {
			if request.ctx.Err() == nil {
				remaining = append(remaining, request)
			}
			continue
		} else if err == nil {
			result.view = view{opened.database.NewSnapshot(), opened.database}
		}
		select {
		case request.result <- result:
		case <-request.ctx.Done():
			if err == nil {
				_ = result.view.Close()
			}
		}
	}
	return remaining
}

// indexPage applies the next page of the feed, which also proves that the log still holds the indexed records.
func (x *Index) indexPage(opened *store) (recordCount int, err error) {
	if usage, err := x.getDiskUsage(x.directory); err != nil {
		return 0, newUnavailableError("cannot read the free space of the report index: %w", err)
	} else if usage.AvailBytes < minAvailableBytes {
		return 0, newUnavailableError("the report index is paused until %d MiB are available on its disk", minAvailableBytes>>20)
	}
	page, err := x.source.ReadFeed(x.lifetime, opened.cursor, feedPageSize)
	if errors.Is(err, client.ErrInvalidCursor) {
		x.logger.Warn("rebuilding the report index, because the log lacks some of its records", "error", err)
		if err = opened.deleteAllRows(); err == nil {
			page, err = x.source.ReadFeed(x.lifetime, "", feedPageSize)
		}
	}
	if err != nil || page.Cursor == opened.cursor {
		return 0, err
	}
	newestTime, err := applyPage(opened, x.source, page)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.indexedTime = newestTime
	return len(page.Results) + len(page.Events), x.describeStoreError(err)
}

func (x *Index) describeStoreError(err error) error {
	if pebble.IsCorruptionError(err) {
		return newUnavailableError("the report index is damaged; stop the process and delete %s, which it then rebuilds: %w", x.directory, err)
	}
	return err
}

// runQuery calls query with a view of every record that the source knew to be certified at the call. The context of query also ends at Close.
func runQuery[Result any](ctx context.Context, x *Index, query func(context.Context, view) (Result, error)) (empty Result, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(x.lifetime, func() { cancel(context.Cause(x.lifetime)) })()
	if x.lifetime.Err() != nil || !x.queries.TryRLock() {
		return empty, unavailableError{context.Cause(x.lifetime)}
	}
	defer x.queries.RUnlock()
	current, err := x.waitForView(ctx)
	if err != nil {
		return empty, err
	}
	defer current.Close()
	result, err := query(ctx, current)
	if err != nil && ctx.Err() != nil {
		err = unavailableError{context.Cause(ctx)}
	}
	return result, x.describeStoreError(err)
}

func (x *Index) waitForView(ctx context.Context) (view, error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	endCursor, err := x.source.GetTailCursor(ctx, 0)
	if err != nil {
		return view{}, err
	}
	request := catchUp{ctx, endCursor, make(chan catchUpResult)}
	for requests := x.catchUps; ; {
		select {
		case requests <- request:
			requests = nil
		case result := <-request.result:
			return result.view, result.err
		case <-ctx.Done():
			x.mutex.Lock()
			defer x.mutex.Unlock()
			return view{}, newUnavailableError("the report index is still reading the log, and has reached the records of %s", x.indexedTime.Format(time.RFC3339))
		}
	}
}

// unavailableError matches client.ErrUnavailable, whose own text would blame the nodes.
type unavailableError struct{ cause error }

func (e unavailableError) Error() string   { return e.cause.Error() }
func (e unavailableError) Unwrap() []error { return []error{client.ErrUnavailable, e.cause} }

func newUnavailableError(format string, values ...any) error {
	return unavailableError{fmt.Errorf(format, values...)}
}
