// Package rules defines, for each version, the constants on which all replicas of a committee must
// agree. A different value on one node would give it another log or another snapshot.
//
// A released version never changes. A change to a constant, or to any code or library that affects
// the replicated state, needs a new version, and the code selects the behavior by that version.
// A cluster starts with the version that its cluster.json names. A higher one takes effect at a certified
// rules record, which only the admin can cause, because older clients may reject the new records. An
// attempt keeps the version of its admission. The ledger's golden replay test pins the behavior of each
// version, including the limits that the formats define beside their code.
//
// Version 1 has no definition here, because no node executes it. Package verify still checks its documents.
package rules

const (
	// InitialVersion is the version with which a cluster starts if its cluster.json names none.
	InitialVersion = 2
	// LatestVersion is the highest version that this release supports.
	LatestVersion = 6
)

// Definition holds the replicated constants of one version. It is immutable.
type Definition struct {
	Version     uint32
	Ledger      Ledger
	Voting      Voting
	Ordering    Ordering
	Calibration Calibration
	Histories   Histories
}

var definitions = [LatestVersion + 1]*Definition{
	2: {Version: 2, Ledger: ledgerVersion2, Voting: votingVersion2, Ordering: orderingVersion2, Calibration: calibrationVersion2, Histories: historiesVersion2},
	3: {Version: 3, Ledger: newLedgerVersion3(), Voting: newVotingVersion3(), Ordering: newOrderingVersion3(), Calibration: newCalibrationVersion3(), Histories: historiesVersion3},
	4: {Version: 4, Ledger: newLedgerVersion4(), Voting: newVotingVersion4(), Ordering: newOrderingVersion3(), Calibration: newCalibrationVersion4(), Histories: newHistoriesVersion4()},
	5: {Version: 5, Ledger: newLedgerVersion5(), Voting: newVotingVersion5(), Ordering: newOrderingVersion3(), Calibration: newCalibrationVersion5(), Histories: newHistoriesVersion5()},
	6: {Version: 6, Ledger: newLedgerVersion6(), Voting: newVotingVersion6(), Ordering: newOrderingVersion3(), Calibration: newCalibrationVersion6(), Histories: newHistoriesVersion6()},
}

// GetDefinition returns the definition of version, or nil if this release cannot execute it.
func GetDefinition(version uint32) *Definition {
	if version > LatestVersion {
		return nil
	}
	return definitions[version]
}
