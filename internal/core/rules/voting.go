package rules

// Voting holds the constants that determine which ballots count.
type Voting struct{}

var votingVersion2 = Voting{}
