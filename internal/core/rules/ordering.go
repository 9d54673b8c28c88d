package rules

// Ordering holds the constants that determine the commit sequence.
type Ordering struct{}

var orderingVersion2 = Ordering{}
