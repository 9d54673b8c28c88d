package verify

import (
	"errors"
	"io"
	"iter"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/record"
)

// ExportVersion is the version of the export format.
const ExportVersion = 1

// ExportLine is one line of an export, which is in JSON Lines. The first line has Export. Each
// committee then has a line with Start, one line with Index and Record for each record, and a line with End.
type ExportLine struct {
	Export *ExportHeader `json:"export,omitzero"`
	Start  *ExportStart  `json:"start,omitzero"`
	End    *ExportEnd    `json:"end,omitzero"`

	Index *uint64 `json:"index,omitzero"`
	// Record holds the exact bytes of the record.
	Record jsontext.Value `json:"record,omitzero"`
	// If the header has Claims, a decision has Audit, without rationales, and an overturning resolution
	// has Claim. A resolution with a note digest has Note. Dropped replaces them if the history is erased, the
	// claim is older than the retention horizon, or the text is lost. Lost accompanies Dropped in the last case.
	Audit   *AuditBundle `json:"audit,omitzero"`
	Claim   *claim.Claim `json:"claim,omitzero"`
	Note    *record.Note `json:"note,omitzero"`
	Dropped bool         `json:"dropped,omitzero"`
	Lost    bool         `json:"lost,omitzero"`
}

// ExportHeader describes a whole export.
type ExportHeader struct {
	Version int `json:"version"`
	// Since is the start of the period. If it is zero, the export starts at the first record.
	Since  time.Time `json:"since,omitzero"`
	Claims bool      `json:"claims,omitzero"`
}

// ExportStart begins the records of one committee.
type ExportStart struct {
	Committee int `json:"committee"`
	// Families holds the family of each replica in cluster.json, so that the votes can be evaluated without that file.
	Families []string `json:"families"`
	// Previous certifies the last record before the period, if there is one.
	Previous *Certificate `json:"previous,omitzero"`
}

// NewExportStart returns the start of a committee of config, without Previous.
func NewExportStart(config *cluster.Config, committee int) *ExportStart {
	start := &ExportStart{Committee: committee}
	for _, replica := range config.Committees[committee].Replicas {
		start.Families = append(start.Families, replica.Family)
	}
	return start
}

// ExportEnd proves the records of one committee.
type ExportEnd struct {
	// Until is the end of the period. It is zero if the log had no record at or after the requested end.
	Until time.Time `json:"until,omitzero"`
	// Certificate belongs to the first record after the period, or without Until to the last record
	// before this line. Its inclusion proof covers all earlier records. It is nil if the log is empty.
	Certificate *Certificate `json:"certificate,omitzero"`
	// Extends, if it was requested, certifies the last record of another checkpoint under the
	// checkpoint of Certificate. That proves that both checkpoints belong to one log.
	Extends *Certificate `json:"extends,omitzero"`
}

// ExportRecord is one record of an export.
type ExportRecord struct {
	Entry record.Entry
	// Encoded holds the bytes of Entry in the log.
	Encoded []byte
	// Audit is nil unless the record is a decision and the export has its claim and votes.
	Audit *AuditBundle
	// Families holds, with Audit, the family of each replica at the decision, or "" for one that was no voter.
	Families []string
}

// listVoterFamilies returns nil unless the unverified certificates hold a membership change that begins epoch.
func listVoterFamilies(certificates []Certificate, epoch uint32) (families []string) {
	if epoch == 0 || int(epoch) > len(certificates) {
		return nil
	}
	if entry, err := record.Decode(certificates[epoch-1].Record); err == nil && entry.Epoch != nil {
		families = make([]string, len(entry.Epoch.Replicas))
		for index, replica := range entry.Epoch.Replicas {
			if replica.Role == cluster.Voter {
				families[index] = replica.Family
			}
		}
	}
	return families
}

// ReadExport yields the records of an export, each committee's in log order. It checks no proof;
// Verifier.VerifyExport does. An error ends the sequence.
func ReadExport(input io.Reader) iter.Seq2[ExportRecord, error] {
	return func(yield func(ExportRecord, error) bool) {
		errStopped := errors.New("the caller has stopped")
		var familiesByEpoch map[uint32][]string
		err := visitExportLines(newDecoder(input), nil, nil, func(line *decodedLine) error {
			if line.Start != nil {
				familiesByEpoch = map[uint32][]string{0: line.Start.Families}
			}
			if line.Record == nil {
				return nil
			}
			var families []string
			if line.Audit != nil {
				epoch := line.Audit.Result.Decision.MembershipEpoch
				if families = familiesByEpoch[epoch]; families == nil && familiesByEpoch != nil {
					families = listVoterFamilies(line.Audit.Result.Certificate.Epochs, epoch)
					familiesByEpoch[epoch] = families
				}
			}
			if line.entryErr == nil && !yield(ExportRecord{Entry: line.entry, Encoded: line.Record, Audit: line.Audit, Families: families}, nil) {
				return errStopped
			}
			return line.entryErr
		})
		if err != nil && !errors.Is(err, errStopped) {
			yield(ExportRecord{}, err)
		}
	}
}
