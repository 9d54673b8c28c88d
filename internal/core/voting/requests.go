package voting

// AddRequests appends later to r. A host must apply the lists in the order Attempts, Decided and Closed.
func (r *Requests) AddRequests(later Requests) {
	r.Attempts = append(r.Attempts, later.Attempts...)
	r.Decided, r.Closed = append(r.Decided, later.Decided...), append(r.Closed, later.Closed...)
	r.Surplus, r.MissingClaims = append(r.Surplus, later.Surplus...), append(r.MissingClaims, later.MissingClaims...)
}

// HasWork reports whether r has work for the host.
func (r *Requests) HasWork() bool {
	return len(r.Attempts)+len(r.Decided)+len(r.Closed)+len(r.Surplus)+len(r.MissingClaims) > 0
}
