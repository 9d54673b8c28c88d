package leader

import (
	"fmt"
	"log/slog"

	"github.com/hyperledger/SmartBFT/pkg/types"
)

// logger implements api.Logger. It discards the lines that SmartBFT writes for every decision.
type logger struct {
	output           *slog.Logger
	observeViewStart func(types.ViewAndSeq)
}

// viewStartTemplate is SmartBFT's only signal that a new view accepts messages.
const viewStartTemplate = "Starting view with number %d, sequence %d, and decisions %d"

func (logger) Debugf(string, ...any) {}

func (l logger) Infof(template string, arguments ...any) {
	if template == viewStartTemplate {
		l.observeViewStart(types.ViewAndSeq{View: arguments[0].(uint64), Seq: arguments[1].(uint64)})
	}
}

// Warnf bounds the line, because some warnings quote a whole proposal.
func (l logger) Warnf(template string, arguments ...any) {
	for index, argument := range arguments {
		if _, isMessage := argument.(interface{ ProtoMessage() }); isMessage {
			arguments[index] = fmt.Sprintf("%T", argument)
		}
	}
	l.output.Warn(fmt.Sprintf(template, arguments...))
}

func (l logger) Errorf(template string, arguments ...any) {
	l.output.Error(fmt.Sprintf(template, arguments...))
}

func (logger) Panicf(template string, arguments ...any) { panic(fmt.Sprintf(template, arguments...)) }
