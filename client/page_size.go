package client

import "github.com/lorvane/quorate/verify"

// maxPageEpochBytes bounds the JSON of the epoch certificates in one page, since each certificate repeats all of them.
const maxPageEpochBytes = 4 << 20

// CapPageLimit lowers limit to the number of records whose epoch certificates fit into 4 MiB of JSON, but not below 1.
// Only a caller that encodes the epochs needs it, because the certificates share their epochs in memory.
func (c *Client) CapPageLimit(limit int) int {
	for _, committee := range c.committees {
		limit = min(limit, computeMaxPageLimit(committee.GetChain().Certificates))
	}
	return limit
}

func computeMaxPageLimit(epochs []verify.Certificate) int {
	return max(1, maxPageEpochBytes/max(1, estimateEpochBytes(epochs)))
}

// estimateEpochBytes returns about the size of epochs in JSON.
func estimateEpochBytes(epochs []verify.Certificate) (byteCount int) {
	const memberBytes, hashBytes = 128, 47
	for _, epoch := range epochs {
		byteCount += memberBytes + len(epoch.Record)*4/3 + hashBytes*len(epoch.InclusionProof) + len(epoch.Checkpoint)
	}
	return byteCount
}
