package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"
)

// runReplay submits each first attempt that missed a semantic commit in a recording to an empty
// cluster with the same models and no faults, and prints both outcomes.
func runReplay(arguments []string) error {
	flags := flag.NewFlagSet("replay", flag.ExitOnError)
	gateway := flags.String("gateway", "http://127.0.0.1:8480", "gateway `URL` of the cluster without faults")
	tokenPath := flags.String("token-file", "", "`file` with the gateway's bearer token (required)")
	recordingPath := flags.String("recording", "", "recording `file` (required)")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	token, err := os.ReadFile(*tokenPath)
	if err != nil {
		return fmt.Errorf("-token-file: %w", err)
	}
	var mutex sync.Mutex
	claims, outcomes := map[string]claim{}, map[string]string{}
	if _, err := readRecording(*recordingPath, func(o *operation) {
		if o.Kind == kindSubmit && o.Status == http.StatusOK && o.Claim.Attempt == 1 {
			outcome := describeOutcome(o)
			mutex.Lock()
			defer mutex.Unlock()
			claims[o.ClaimID], outcomes[o.ClaimID] = *o.Claim, outcome
		}
		o.Body = nil
	}); err != nil {
		return fmt.Errorf("-recording: %w", err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	operations := make(chan *operation)
	w := &workload{client: &gatewayClient{urls: []string{*gateway}, token: strings.TrimSpace(string(token)),
		httpClient: http.DefaultClient, startTime: time.Now(), operations: operations}}
	// The limit keeps the replay itself from overloading the cluster or its models.
	inFlight := make(chan struct{}, 1000)
	for claimID, outcome := range outcomes {
		if outcome != semanticCommit {
			w.requests.Go(func() {
				inFlight <- struct{}{}
				defer func() { <-inFlight }()
				w.postClaim(ctx, submission{claim: claims[getOriginalID(claimID)]}, "0s")
				fmt.Printf("%s\t%s\t%s\n", claimID, outcome, describeOutcome(w.postClaim(ctx, submission{claim: claims[claimID]}, "5m")))
			})
		}
	}
	fmt.Fprintf(os.Stderr, "the recording has %d decided first attempts\n", len(outcomes))
	go func() {
		w.requests.Wait()
		close(operations)
	}()
	return writeRecording(io.Discard, operations)
}

func describeOutcome(o *operation) string {
	var result struct{ Decision record }
	if o.Status != http.StatusOK || json.Unmarshal(o.Body, &result) != nil {
		return fmt.Sprintf("status %d", o.Status)
	}
	return strings.TrimSpace(result.Decision.Outcome + " " + result.Decision.AbortReason)
}
