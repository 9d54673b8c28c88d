package display

import (
	"fmt"
	"io"
	"strings"

	"github.com/lorvane/quorate/internal/config/deployment"
)

// WriteTokens writes one row for each token.
func WriteTokens(output io.Writer, tokens []deployment.Token) error {
	table := newTable(output)
	fmt.Fprint(table, "NAME\tCREATED\tSCOPES\tMAX PAYOUT\tEXPIRES\n")
	for _, token := range tokens {
		maxPayout := "-"
		if token.MaxPayoutCents != nil {
			maxPayout = formatDollars(*token.MaxPayoutCents)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n",
			token.Name, formatTime(token.Created), strings.Trim(fmt.Sprint(token.Scopes), "[]"), maxPayout, formatTime(token.Expires))
	}
	return table.Flush()
}
