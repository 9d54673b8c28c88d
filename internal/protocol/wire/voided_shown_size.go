package wire

import "math"

// VoidedShownSize is the HistoryState.ShownLogSize of a node whose last accepted loss has voided payments that a client
// has shown. It exceeds every log, so an admin of any release that reads the field refuses to accept a further loss.
const VoidedShownSize uint64 = math.MaxUint64
