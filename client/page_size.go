package client

import "github.com/lorvane/quorate/verify"

const (
	// maxPageEpochBytes bounds the JSON of the epoch certificates in one page, since each certificate repeats all of them.
	maxPageEpochBytes = 4 << 20
	// A limit of up to minCappedPageLimit is never lowered, so a pager such as the console's can detect the last page of a queue by its size.
	minCappedPageLimit = 100
)

// CapPageLimit lowers limit to the number of records whose epoch certificates fit into 4 MiB of JSON, but not below 100.
// Only a caller that encodes the page needs it, because the certificates share their epochs in memory.
func (c *Client) CapPageLimit(limit int) int {
	for _, committee := range c.committees {
		limit = min(limit, computeMaxPageLimit(committee.GetChain().Certificates))
	}
	return limit
}

func computeMaxPageLimit(epochs []verify.Certificate) int {
	return max(minCappedPageLimit, maxPageEpochBytes/max(1, estimateEpochBytes(epochs)))
}

// estimateEpochBytes returns about the size of epochs in JSON.
func estimateEpochBytes(epochs []verify.Certificate) (byteCount int) {
	const memberBytes, hashBytes = 128, 47
	for _, epoch := range epochs {
		byteCount += memberBytes + len(epoch.Record)*4/3 + hashBytes*len(epoch.InclusionProof) + len(epoch.Checkpoint)
	}
	return byteCount
}
