package quorumclient

import "errors"

var (
	// ErrDropped is client.ErrDropped.
	ErrDropped = errors.New("the claim and its votes were dropped at the retention horizon; only the certified record remains")
	// ErrEvidenceLost is client.ErrLost.
	ErrEvidenceLost error = lostError{}
)

type lostError struct{}

func (lostError) Error() string {
	return "the claim, its note or one of its votes was lost before it was archived; the certified record remains"
}

func (lostError) Unwrap() error { return ErrDropped }
