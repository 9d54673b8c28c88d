package record

// BallotSet names the ballots of one attempt. Bit i of a mask stands for replica i.
type BallotSet struct {
	First  uint64 `json:"first,omitzero"`
	Second uint64 `json:"second,omitzero"`
	// AfterClose holds the first ballots that were ordered after the tally had closed. Such a ballot
	// replaces one in First that an exclusion has discarded.
	AfterClose uint64 `json:"after_close,omitzero"`
}

// NewBallotSet returns the set of votes and secondVotes. It cannot tell which belong in AfterClose.
func NewBallotSet(votes, secondVotes []AuditVote) (set BallotSet) {
	for _, vote := range votes {
		set.First |= 1 << uint(vote.Replica)
	}
	for _, vote := range secondVotes {
		set.Second |= 1 << uint(vote.Replica)
	}
	return set
}

// Subtract returns the ballots of s that other lacks.
func (s BallotSet) Subtract(other BallotSet) BallotSet {
	return BallotSet{s.First &^ other.First, s.Second &^ other.Second, s.AfterClose &^ other.AfterClose}
}

// Merge returns the ballots of both sets.
func (s BallotSet) Merge(other BallotSet) BallotSet {
	return BallotSet{s.First | other.First, s.Second | other.Second, s.AfterClose | other.AfterClose}
}
