package report

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
)

// The counters of a family's minute.
const (
	ballotCounter = iota
	promptTokenCounter
	completionTokenCounter
	tokenCounterCount
)

// Calendar is a period that a report divides into days or months.
type Calendar struct {
	// The bounds of Period must be whole minutes.
	client.Period
	// Location determines when a day starts. Nil means UTC.
	Location *time.Location
	ByMonth  bool
}

// PaymentSum sums the items of the payments feed of one day or month, by the certified times of their records.
type PaymentSum struct {
	// Period is a date or a month, such as 2027-01-31 or 2027-01. It is empty for the records before format 2.
	Period        string `json:"period"`
	DecisionCount int64  `json:"decisions"`
	// An increase raises the total that a history is owed, and a decrease lowers it.
	IncreaseCount int64 `json:"increases"`
	IncreaseCents int64 `json:"increase_cents"`
	DecreaseCount int64 `json:"decreases"`
	DecreaseCents int64 `json:"decrease_cents"`
	NetCents      int64 `json:"net_cents"`
}

// PaymentReport omits the periods without a decision or a payment.
type PaymentReport struct {
	Periods []PaymentSum `json:"periods"`
	// Simulated marks a cluster of simulated models. The amounts are then those that a real cluster would owe.
	Simulated bool `json:"simulated,omitzero"`
}

// TokenSum sums the tokens that the replicas of one family have reported for their ballots.
type TokenSum struct {
	Period           string `json:"period"`
	Family           string `json:"family"`
	BallotCount      int64  `json:"ballots"`
	PromptTokens     int64  `json:"prompt_tokens"`
	CompletionTokens int64  `json:"completion_tokens"`
}

// TokenReport is sorted by period, and then by family. It lacks the current minute.
type TokenReport struct {
	Periods []TokenSum `json:"periods"`
}

// SumPayments returns the payments of each day or month of calendar.
func (x *Index) SumPayments(ctx context.Context, calendar Calendar) (PaymentReport, error) {
	return runQuery(ctx, x, func(ctx context.Context, current view) (PaymentReport, error) {
		groups, err := calendar.sumCounters(ctx, current, prefixMinute, minuteCounterCount)
		report := PaymentReport{Simulated: x.source.IsSimulated()}
		for _, group := range groups {
			sums := group.sums
			report.Periods = append(report.Periods, PaymentSum{
				Period: group.label, DecisionCount: sums[decisionCounter], IncreaseCount: sums[increaseCounter], IncreaseCents: sums[increaseCentsCounter],
				DecreaseCount: sums[decreaseCounter], DecreaseCents: sums[decreaseCentsCounter], NetCents: sums[increaseCentsCounter] - sums[decreaseCentsCounter],
			})
		}
		return report, err
	})
}

// SumTokens returns each family's tokens of each day or month of calendar.
func (x *Index) SumTokens(ctx context.Context, calendar Calendar) (TokenReport, error) {
	return runQuery(ctx, x, func(ctx context.Context, current view) (report TokenReport, _ error) {
		groups, err := calendar.sumCounters(ctx, current, prefixTokens, tokenCounterCount)
		for _, group := range groups {
			report.Periods = append(report.Periods, TokenSum{group.label, group.keySuffix, group.sums[ballotCounter], group.sums[promptTokenCounter], group.sums[completionTokenCounter]})
		}
		return report, err
	})
}

type groupKey struct{ label, keySuffix string }

// counterGroup sums the rows of one day or month whose keys are equal after their minute.
type counterGroup struct {
	groupKey
	// firstMilliseconds and endMilliseconds enclose the minutes of its rows.
	firstMilliseconds, endMilliseconds uint64
	sums                               counters
}

// sumCounters returns the groups of the rows with prefix, sorted by their keys.
func (c Calendar) sumCounters(ctx context.Context, current view, prefix byte, counterCount int) ([]*counterGroup, error) {
	for name, bound := range map[string]time.Time{"since": c.Since, "until": c.Until} {
		if !bound.Truncate(time.Minute).Equal(bound) {
			return nil, &claim.FieldError{Field: name, Problem: bound.Format(time.RFC3339Nano) + " is not a whole minute"}
		}
	}
	layout := time.DateOnly
	if c.ByMonth {
		layout = "2006-01"
	}
	groups := map[groupKey]*counterGroup{}
	first, end := convertPeriod(c.Period)
	var label string
	var labelYear, labelDay int
	err := scanRows(current, buildKey(prefix, first/minuteMilliseconds), buildKey(prefix, end/minuteMilliseconds), func(key, value []byte) error {
		milliseconds := binary.BigEndian.Uint64(key[1:]) * minuteMilliseconds
		if local := time.UnixMilli(int64(milliseconds)).In(cmp.Or(c.Location, time.UTC)); milliseconds > 0 && (local.YearDay() != labelDay || local.Year() != labelYear) {
			label, labelYear, labelDay = local.Format(layout), local.Year(), local.YearDay()
		}
		name := groupKey{label, string(key[9:])}
		group := groups[name]
		if group == nil {
			group = &counterGroup{groupKey: name, firstMilliseconds: milliseconds, sums: make(counters, counterCount)}
			groups[name] = group
		}
		group.endMilliseconds = milliseconds + minuteMilliseconds
		group.sums.addEncoded(value)
		return ctx.Err()
	})
	return slices.SortedFunc(maps.Values(groups), func(left, right *counterGroup) int {
		return cmp.Or(cmp.Compare(left.label, right.label), cmp.Compare(left.keySuffix, right.keySuffix))
	}), err
}
