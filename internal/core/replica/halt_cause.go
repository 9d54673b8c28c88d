package replica

import (
	"errors"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// classifyProblem returns the cause of a result of forkDetector.getProblem.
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
