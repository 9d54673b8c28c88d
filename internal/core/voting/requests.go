package voting

// AddRequests appends later to r. A host must apply the lists in the order Waiting, Attempts, Returned, Decided
// and Closed, and a return never ends the ballot on an admitted attempt.
func (r *Requests) AddRequests(later Requests) {
	r.Waiting, r.Attempts, r.Returned = append(r.Waiting, later.Waiting...), append(r.Attempts, later.Attempts...), append(r.Returned, later.Returned...)
	r.Decided, r.Closed = append(r.Decided, later.Decided...), append(r.Closed, later.Closed...)
	r.ExpiryReduction = max(r.ExpiryReduction, later.ExpiryReduction)
}
