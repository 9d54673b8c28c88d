package voting

// AddRequests appends later to r. A host must apply the lists in the order Attempts, Decided and Closed.
func (r *Requests) AddRequests(later Requests) {
	r.Attempts = append(r.Attempts, later.Attempts...)
	r.Decided, r.Closed = append(r.Decided, later.Decided...), append(r.Closed, later.Closed...)
}
