package claim

// Summary holds the terms of a claim that rules can read while a later claim of the same history
// is decided. A decision's record carries it, so every node has it without the archive.
type Summary struct {
	LossDate     string   `json:"loss_date"`
	ClaimedCents int64    `json:"claimed_cents"`
	Coverage     Coverage `json:"coverage"`
}

// GetSummary returns the summary of t.
func (t *Terms) GetSummary() Summary {
	return Summary{LossDate: t.LossDate, ClaimedCents: t.ClaimedCents, Coverage: t.Coverage}
}

// IsAmendment reports whether t amends another claim.
func (t *Terms) IsAmendment() bool { return GetOriginalID(t.ID) != t.ID }

// HistoryContext is the state of a history at the admission of an amendment. The attempt pins it,
// as it pins the policy, and its votes sign it through their subject. It is zero for an original
// claim. A summary is zero if the record of that claim is of format 1, which holds none.
type HistoryContext struct {
	// Original is the last attempt of the original claim ID.
	Original Summary `json:"original,omitzero"`
	// Previous is the claim that the history admitted last before the first attempt of this ID.
	Previous  Summary `json:"previous,omitzero"`
	OwedCents int64   `json:"owed_cents"`
	// Resolution is the answer of the history's newest resolution, if it has one. It is nil under rules version 2.
	Resolution *Form `json:"resolution,omitzero"`
}

func appendSummary(data []byte, summary Summary) []byte {
	data = appendString(data, summary.LossDate)
	data = appendInteger(data, summary.ClaimedCents)
	data = appendString(data, summary.Coverage.Type)
	data = appendInteger(data, summary.Coverage.LimitCents)
	data = appendInteger(data, summary.Coverage.DeductibleCents)
	data = appendString(data, summary.Coverage.EffectiveFrom)
	return appendString(data, summary.Coverage.EffectiveTo)
}
