package epochchain

import (
	"bytes"
	"errors"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/jsonbound"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

var errOtherPredecessor = errors.New("previous_digest names another epoch record, so the two epochs are from different sides of a fork")

// GetKeyChange returns the body of the record that began epoch, which must be from 1 to the chain's last.
func (c *Chain) GetKeyChange(epoch uint32) *record.Epoch {
	entry, _ := record.Decode(c.Certificates[epoch-1].Record) // appendEpoch has verified it.
	return entry.Epoch
}

// checkLastPredecessor returns nil unless the record of the last epoch names another predecessor than the chain's.
func (c *Chain) checkLastPredecessor() error {
	epoch := c.GetMembership().Epoch
	if named := c.GetKeyChange(epoch).PreviousDigest; epoch > 1 && named != (claim.Digest{}) && named != c.GetKeyChange(epoch-1).ComputeDigest() {
		return errOtherPredecessor
	}
	return nil
}

// FindForkNote returns the verified note of the first certificate of page that proves another
// record than the chain's, or nil. It is the last checkpoint of the other side of a fork that the chain can verify.
func (c *Chain) FindForkNote(page Page) []byte {
	for index := uint64(page.Offset); index < min(page.GetLastEpoch(), uint64(c.GetEpoch())); index++ {
		var other verify.Certificate
		if jsonbound.Unmarshal(page.Certificates[index-uint64(page.Offset)], &other) != nil {
			return nil
		}
		if !bytes.Equal(other.Record, c.Certificates[index].Record) {
			if _, err := c.VerifyNote([]byte(other.Checkpoint)); err != nil {
				return nil
			}
			return []byte(other.Checkpoint)
		}
	}
	return nil
}
