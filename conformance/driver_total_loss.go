package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"syscall"
	"time"
)

// shownPayment is an item of the payments feed, with its exact record.
type shownPayment struct {
	ClaimID   string          `json:"claim_id"`
	OwedCents int64           `json:"owed_cents"`
	Record    json.RawMessage `json:"record"`
}

// readPayments reads the payments from cursor to the end of the feed, and returns the cursor after them.
func (g *gatewayClient) readPayments(cursor string) (payments []shownPayment, _ string, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	for {
		path := "/v1/payments?limit=2000"
		if cursor != "" {
			path += "&after=" + cursor
		}
		var page struct {
			Payments []shownPayment
			Cursor   string
			Complete bool
		}
		response := g.sendUntilAnswered(ctx, operation{Kind: kindPayments, Path: path})
		if response.Status != http.StatusOK || json.Unmarshal(response.Body, &page) != nil {
			return nil, "", fmt.Errorf("GET %s: status %d: %.200s %s", path, response.Status, response.Body, response.Error)
		}
		if payments, cursor = append(payments, page.Payments...), page.Cursor; page.Complete {
			return payments, cursor, nil
		}
	}
}

// compareRestoredPayments returns an error unless the restored feed has the shown payments, and then exactly those that follow their cursor.
func compareRestoredPayments(shown, afterCursor, restored []shownPayment) error {
	if len(shown) == 0 || !slices.EqualFunc(slices.Concat(shown, afterCursor), restored, func(a, b shownPayment) bool {
		return a.ClaimID == b.ClaimID && a.OwedCents == b.OwedCents && bytes.Equal(a.Record, b.Record)
	}) {
		return fmt.Errorf("the %d payments after the loss of all disks differ from the %d shown before it and the %d after their cursor", len(restored), len(shown), len(afterCursor))
	}
	return nil
}

// checkLossOfAllDisks wipes every node under load while the bucket is behind, follows the runbook, and checks that the
// shown payments and their cursor are still valid. The loss voids certificates, so this traffic is not recorded.
func (d *driver) checkLossOfAllDisks() error {
	const claimInterval, loadDuration, bucketOutageDuration = 50 * time.Millisecond, 15 * time.Second, 5 * time.Second
	discarded := make(chan *operation)
	go func() {
		for range discarded {
		}
	}()
	d.client.operations = discarded
	shown, cursor, err := d.client.readPayments("")
	if err != nil {
		return err
	}
	w := newWorkload(d.client, ^d.seed)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for offset := time.Duration(0); offset < loadDuration; offset += claimInterval {
		if time.Sleep(claimInterval); offset == loadDuration-bucketOutageDuration {
			d.bucketProxy.fault.Store(bucketRefuses)
		}
		w.startSubmission(ctx, w.createClaim(""), "new")
	}
	recent, cursor, err := d.client.readPayments(cursor)
	if err != nil {
		return err
	}
	shown = append(shown, recent...)
	cancel()
	voters := d.listVoters()
	for _, r := range voters {
		r.stopProgram(syscall.SIGKILL)
	}
	d.logEvent("all disks are lost after %d payments, of which %d are recent", len(shown), len(recent))
	d.bucketProxy.fault.Store(bucketWorks)
	if err := d.restoreCluster(voters); err != nil {
		return err
	}
	restored, _, err := d.client.readPayments("")
	afterCursor, _, cursorErr := d.client.readPayments(cursor)
	if err := errors.Join(err, cursorErr); err != nil {
		return err
	}
	if err := compareRestoredPayments(shown, afterCursor, restored); err != nil {
		return err
	}
	d.logEvent("PASS: all %d shown payments and their cursor have survived the loss of all disks", len(shown))
	return nil
}

// restoreCluster gives each of voters, which are stopped, only the data of the archive, and accepts the loss of the rest.
func (d *driver) restoreCluster(voters []*replica) error {
	results := make(chan error, len(voters))
	for _, r := range voters {
		go func() {
			removalErr := os.RemoveAll(r.directory + "/data")
			_, err := d.runQuorate("restore", r.directory)
			results <- errors.Join(removalErr, err)
		}()
	}
	var err error
	for range voters {
		err = errors.Join(err, <-results)
	}
	if err != nil {
		return err
	}
	for _, r := range voters {
		r.startProgram()
	}
	d.waitUntil("the acceptance of the loss", 2*time.Minute, func() bool {
		if _, err = d.runQuorate("admin", "accept-loss", d.getPath("cluster/admin")); err != nil {
			d.logEvent("%v", err)
			time.Sleep(5 * time.Second)
		}
		return err == nil
	})
	if err == nil && d.waitUntilReady(voters) {
		_, err = d.runQuorate("archiver", "take-over", d.getPath("cluster/gateway"))
	}
	return err
}
