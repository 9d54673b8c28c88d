package forkdetection

import (
	"errors"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// classifyProblem returns the cause of a result of GetProblem.
func classifyProblem(problem error) wire.HaltCause {
	conflict, isConflict := errors.AsType[*Conflict](problem)
	switch _, isAbsence := errors.AsType[absenceError](problem); {
	case isConflict && conflict.LossAcceptance != nil:
		return wire.HaltCause_HALT_CAUSE_VOID_COMMITS
	case isConflict || errors.Is(problem, errLogDiverged):
		return wire.HaltCause_HALT_CAUSE_CONTRADICTED
	case isAbsence:
		return wire.HaltCause_HALT_CAUSE_ABSENT_PARTIES
	case errors.Is(problem, errLossEndorsed):
		return wire.HaltCause_HALT_CAUSE_LOSS_ENDORSED
	case errors.Is(problem, errEpochOmitted):
		return wire.HaltCause_HALT_CAUSE_EPOCH_OMITTED
	}
	return wire.HaltCause_HALT_CAUSE_UNSPECIFIED
}

// IsLossEndorsement reports whether problem, a result of GetProblem, is an endorsed loss acceptance that has not yet taken effect.
func IsLossEndorsement(problem error) bool { return errors.Is(problem, errLossEndorsed) }

// NeedsOperator reports whether the replica is halted for a reason that further rounds cannot remove.
func (d *Detector) NeedsOperator() bool {
	problem := d.GetProblem()
	return problem != nil && !errors.Is(problem, errLogIncomplete)
}

// IsAwaitingOtherParties reports whether only absent parties or halted peers halt the replica.
func (d *Detector) IsAwaitingOtherParties() bool {
	problem := d.GetProblem()
	_, isAwaitingAbsentParties := errors.AsType[absenceError](problem)
	return isAwaitingAbsentParties || errors.Is(problem, errPeersHalted)
}
