// Package api holds the JSON messages of the gateway and an HTTP client for them.
package api

import (
	"time"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const (
	// DefaultAddress is where a gateway listens unless it is given another address.
	DefaultAddress = "127.0.0.1:8480"
	// DefaultWait is the default of the wait parameter of a submission.
	DefaultWait = MaxEffectiveWait
	// MaxEffectiveWait ends every longer wait. With the 8 s of a read, a response then precedes the timeout of 60 s
	// that nginx and AWS's load balancer have by default. After that timeout, nginx takes a gateway out of service.
	MaxEffectiveWait = 45 * time.Second
	// MaxWait is the maximum of every wait parameter.
	MaxWait = 10 * time.Minute
	// DefaultFeedLimit is the default of the limit parameter of the feed.
	DefaultFeedLimit = 100
	// MaxFeedLimit is its maximum.
	MaxFeedLimit = 2000
	// MaxAmendmentCount limits the claims of one POST /v1/amendments.
	MaxAmendmentCount = 1000
	// MaxAmendmentsBytes limits its body.
	MaxAmendmentsBytes = 4 << 20
	// CursorNow is the value of the after parameter that starts the feed at its current end.
	CursorNow = "now"
)

// PendingResponse is the body of a 202 response.
type PendingResponse struct {
	// Status is always "pending".
	Status  string `json:"status"`
	ClaimID string `json:"claim_id"`
}

// AmendmentsResponse reports that the first AdmittedCount claims of a request are admitted.
type AmendmentsResponse struct {
	AdmittedCount int `json:"admitted_count"`
	// Problem is the answer to the next claim, if there is one.
	Problem *Problem `json:"problem,omitzero"`
}

// EvidenceResponse holds every exclusion record.
type EvidenceResponse struct {
	Evidence []verify.Event `json:"evidence"`
}

// StatusResponse describes one committee.
type StatusResponse struct {
	record.Status
	ClusterID      string `json:"cluster_id"`
	CommitteeCount int    `json:"committee_count"`
	// ReachableNodes is the number of the committee's nodes that currently serve the gateway.
	ReachableNodes int                 `json:"reachable_nodes"`
	Nodes          []client.NodeHealth `json:"nodes"`
	// Ready is the answer of /readyz, and NotReadyReason its cause.
	Ready          bool   `json:"ready"`
	NotReadyReason string `json:"not_ready_reason,omitzero"`
}
