package main

import "net/http"

// purposeRepeatingBatch marks a batch that repeats admitted claims.
const purposeRepeatingBatch = "repeating_batch"

// batchResult is the body of a 200 response to POST /v1/amendments.
type batchResult struct {
	AdmittedCount int `json:"admitted_count"`
	Problem       struct {
		Status   int       `json:"status"`
		Code     string    `json:"code"`
		Standing *document `json:"standing"`
	} `json:"problem"`
}

// getFailureStatus returns the status of the first claim of batch o that was not admitted.
func (o *operation) getFailureStatus() int {
	if o.Status == http.StatusOK {
		return o.batchResult.Problem.Status
	}
	return o.Status
}

// expandBatch returns a submit operation for each claim of batch o, up to the first conflict.
func expandBatch(o *operation) []*operation {
	var submissions []*operation
	for index := range o.Batch {
		single := *o
		single.Kind, single.Purpose, single.Claim, single.ClaimID = kindSubmit, "batch", &o.Batch[index], o.Batch[index].ID
		single.Status = http.StatusAccepted
		if index >= o.batchResult.AdmittedCount {
			single.Status = o.getFailureStatus()
		}
		submissions = append(submissions, &single)
		if single.Status == http.StatusConflict {
			break
		}
	}
	return submissions
}

// checkBatches checks that the admitted claims of a batch are decided in its order, and that the
// claims after a conflict are never decided. It marks those as refused, for checkLiveness.
func (c *checker) checkBatches() {
	for _, o := range c.operations {
		if o.Kind != kindBatch {
			continue
		}
		admittedCount, previousIndex := o.batchResult.AdmittedCount, -1
		c.assertTrue(promiseErrors, o.Status != http.StatusOK || admittedCount > 0 && (admittedCount == len(o.Batch)) == (o.code == ""),
			"%v admitted %d of %d claims", o, admittedCount, len(o.Batch))
		for index := range o.Batch {
			sent := c.contents[o.Batch[index].computeDigest()]
			switch {
			case index < admittedCount && sent.decision != nil:
				c.assertTrue(promiseOrdered, sent.decision.index > previousIndex, "%v: claim %d is decided before its predecessor", o, index)
				previousIndex = sent.decision.index
			case index > admittedCount && o.getFailureStatus() == http.StatusConflict:
				if sent != nil && sent.admissionTime <= o.Start && o.Purpose == purposeRepeatingBatch {
					continue
				}
				// A gateway of an earlier release passes on what an upgraded one refuses with this code.
				if sent != nil && o.code == "rules_inactive" && sent.mayTakeEffect {
					continue
				}
				// Another request can have submitted other content under the same ID.
				decision := c.decisions[attemptKey{o.Batch[index].ID, o.Batch[index].Attempt}]
				c.assertTrue(promiseOrdered, decision == nil || decision.ClaimDigest != o.Batch[index].computeDigest(),
					"%v: claim %d is decided after the conflict of claim %d", o, index, admittedCount)
				if sent != nil {
					sent.isRefused = true
				}
			}
		}
	}
}
