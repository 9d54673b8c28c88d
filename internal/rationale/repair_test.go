package rationale

import (
	"testing"
)

func TestRepairRestoresWipedDisks(t *testing.T) {
	t.Parallel()
	committee := startTestCommittee(t, 13)
	saved := committee.disperseTexts(3, listRange(0, 13)...)
	committee.requireRetrievable(12, saved)
	// After three waves, 12 of the 13 original disks are gone.
	for first := 0; first < 12; first += 4 {
		committee.wipeReplicas(listRange(first, first+4)...)
		committee.waitForShards(saved, listRange(first, first+4)...)
	}
	committee.stopReplicas(listRange(5, 13)...)
	committee.requireRetrievable(0, saved)
}
