package admission

import (
	"errors"
	"fmt"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// IsAccepted reports whether the execution that produced receipt has added its submission to the ledger.
func IsAccepted(receipt *wire.Receipt) bool {
	return receipt.Status == wire.AdmissionStatus_ADMISSION_STATUS_ADMITTED || receipt.Status == wire.AdmissionStatus_ADMISSION_STATUS_WAITING
}

// NewFieldRefusal requires an error whose text is the same on every node.
func NewFieldRefusal(status wire.AdmissionStatus, err error) *wire.Receipt {
	if invalid, isFieldError := errors.AsType[*claim.FieldError](err); isFieldError {
		return &wire.Receipt{Status: status, Field: invalid.Field, Detail: invalid.Problem}
	}
	return &wire.Receipt{Status: status, Detail: err.Error()}
}

// NewAuthorityRefusal refuses a submission that exceeds the authority of its token.
func NewAuthorityRefusal(format string, values ...any) *wire.Receipt {
	return &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_FORBIDDEN, Detail: fmt.Sprintf(format, values...)}
}

// ClientReceipt is the receipt of one batch, for the client that signed it.
type ClientReceipt struct {
	ClientKey []byte
	*wire.BatchReceipt
	// Author has ordered the batch. Cost is its refundable cost, or 0 if the client is not authorized.
	Author, Cost int
	// SignedLogSize is the size of the log that the client knew when it signed the batch.
	SignedLogSize uint64
}
