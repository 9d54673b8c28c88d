// Package verify checks certificates, results, evidence and audit bundles with nothing but
// cluster.json. It opens no file or connection.
package verify

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/record"
)

// CertificateVersion is the version of the certificate format.
const CertificateVersion = 1

// cacheSize bounds each cache of a Verifier. A busy committee signs about 50 checkpoints a second.
const cacheSize = 4096

// Certificate proves that a quorum of a committee has Record at Index of its log.
type Certificate struct {
	Version        int      `json:"version"`
	Record         []byte   `json:"record"`
	Index          uint64   `json:"index"`
	InclusionProof [][]byte `json:"inclusion_proof"`
	Checkpoint     string   `json:"checkpoint"`
	// Epochs holds the certificates of the epoch records from epoch 1 to the epoch of
	// Checkpoint. Their own Epochs are empty.
	Epochs []Certificate `json:"epochs,omitempty"`
}

// Result is a decision with its certificate.
type Result struct {
	Decision    claim.Decision `json:"decision"`
	Certificate Certificate    `json:"certificate"`
	// SupersededBy names a later claim of the same history with a resolution or a commit without a hold. It is not certified.
	SupersededBy string `json:"superseded_by,omitzero"`
	// Resolution is a person's answer in the same history.
	Resolution *Event `json:"resolution,omitzero"`
	// LateDissent is the record of the late ballots that would have contested the decision.
	LateDissent *Event `json:"late_dissent,omitzero"`
	// Finalization is the newest finalization of the commit. Its answer and hold replace those of Decision.
	Finalization *Event `json:"finalization,omitzero"`
}

// Event is a record other than a decision, such as an exclusion, with its certificate.
type Event struct {
	Record      record.Entry `json:"record"`
	Certificate Certificate  `json:"certificate"`
	// Note is the text behind the note_digest of a resolution. Lists of events omit it.
	Note *record.Note `json:"note,omitzero"`
	// NoteAbsence says why a read could not supply Note. It is not certified.
	NoteAbsence NoteAbsence `json:"note_absence,omitzero"`
}

// Verifier checks documents against one cluster. It is safe for concurrent use, and checks the
// signatures of a recently seen checkpoint or block only once.
type Verifier struct {
	config      *cluster.Config
	genesis     map[string]*cluster.Membership            // by origin
	chains      map[string]*atomic.Pointer[verifiedChain] // by origin
	checkpoints *lru.Cache[cacheKey, checkpointCheck]
	nextEpochs  *lru.Cache[cacheKey, *cluster.Membership]
	votes       *evidence.VoteVerifier
	// lastPolicy is the policy of the last audit bundle, because compiling it costs more than the other checks.
	lastPolicy atomic.Pointer[checker.Policy]
}

// cacheKey ties a checkpoint or an epoch record to the keys that it was checked against.
type cacheKey struct {
	membership *cluster.Membership
	content    string
}

// New returns a verifier that trusts the keys in config.
func New(config *cluster.Config) (*Verifier, error) {
	verifier := &Verifier{
		config: config, genesis: map[string]*cluster.Membership{}, chains: map[string]*atomic.Pointer[verifiedChain]{}, votes: evidence.NewVoteVerifier(),
	}
	for committee := range config.Committees {
		membership, err := config.NewMembership(committee)
		if err != nil {
			return nil, err
		}
		verifier.genesis[membership.Origin] = membership
		verifier.chains[membership.Origin] = new(atomic.Pointer[verifiedChain])
		verifier.chains[membership.Origin].Store(&verifiedChain{memberships: []*cluster.Membership{membership}})
	}
	var checkpointsErr, epochsErr error
	verifier.checkpoints, checkpointsErr = lru.New[cacheKey, checkpointCheck](cacheSize)
	verifier.nextEpochs, epochsErr = lru.New[cacheKey, *cluster.Membership](cacheSize)
	return verifier, errors.Join(checkpointsErr, epochsErr)
}

// certified is what a valid certificate establishes.
type certified struct {
	entry record.Entry
	// memberships holds the committee in each epoch up to that of the checkpoint.
	memberships []*cluster.Membership
}

// VerifyCertificate returns the record that certificate proves.
func (v *Verifier) VerifyCertificate(certificate *Certificate) (record.Entry, error) {
	proven, err := v.openCertificate(certificate)
	return proven.entry, err
}

// VerifyResult checks that the certificate of result proves exactly its decision, and likewise any
// finalization, resolution and late dissent.
func (v *Verifier) VerifyResult(result *Result) error {
	_, err := v.openResult(result)
	return err
}

// VerifyEvent checks that the certificate of event proves exactly its record.
func (v *Verifier) VerifyEvent(event *Event) error {
	proven, err := v.openCertificate(&event.Certificate)
	if err != nil {
		return err
	}
	return errors.Join(compareEntries("record", event.Record, proven.entry), event.checkNote())
}

func (v *Verifier) openResult(result *Result) (certified, error) {
	proven, err := v.openCertificate(&result.Certificate)
	if err != nil {
		return certified{}, err
	}
	if proven.entry.Decision == nil || result.Decision.Kind != record.KindDecision {
		return certified{}, fmt.Errorf("decision has kind %q and the certified record has kind %q; both must be %q",
			result.Decision.Kind, proven.entry.Kind, record.KindDecision)
	}
	if err := compareEntries("decision", record.Entry{Decision: &result.Decision}, proven.entry); err != nil {
		return certified{}, err
	}
	if successor, claimID := result.SupersededBy, result.Decision.ClaimID; successor != "" &&
		(claim.ValidateID(successor) != nil || successor == claimID || claim.GetOriginalID(successor) != claim.GetOriginalID(claimID)) {
		return certified{}, fmt.Errorf("superseded_by %.140q is not another claim ID in the history of %s", successor, claimID)
	}
	return proven, errors.Join(v.verifyResolution(result), v.verifyLateDissent(result), v.verifyFinalization(result))
}

func (v *Verifier) verifyLateDissent(result *Result) error {
	if result.LateDissent == nil {
		return nil
	}
	if err := v.VerifyEvent(result.LateDissent); err != nil {
		return fmt.Errorf("late_dissent: %w", err)
	}
	if dissent := result.LateDissent.Record.LateDissent; dissent == nil ||
		dissent.ContestedClaimID != result.Decision.ClaimID || dissent.ContestedSequence != result.Decision.Sequence {
		return errors.New("late_dissent is not late dissent against the decision")
	}
	return nil
}

func (v *Verifier) verifyResolution(result *Result) error {
	if result.Resolution == nil {
		return nil
	}
	if err := v.VerifyEvent(result.Resolution); err != nil {
		return fmt.Errorf("resolution: %w", err)
	}
	if resolution := result.Resolution.Record.Resolution; resolution == nil || claim.GetOriginalID(resolution.ClaimID) != claim.GetOriginalID(result.Decision.ClaimID) {
		return errors.New("resolution is not a resolution in the history of the decision")
	}
	// The latest result of a history without a commit is its newest abort, with the resolution of any earlier claim.
	if result.Decision.IsCommit() || result.Resolution.Record.Resolution.ClaimID == result.Decision.ClaimID {
		return checkResolutionOrder(result)
	}
	return nil
}

// checkResolutionOrder fails if the verified result has a resolution that precedes its decision.
func checkResolutionOrder(result *Result) error {
	if result.Resolution == nil {
		return nil
	}
	if sequence := result.Resolution.Record.Resolution.Sequence; sequence <= result.Decision.Sequence {
		return fmt.Errorf("resolution has sequence %d, which does not follow the decision's sequence %d", sequence, result.Decision.Sequence)
	}
	return nil
}

func compareEntries(member string, stated, proven record.Entry) error {
	// Equal values have equal encodings, which take much longer to compare.
	if stated.Decision != nil && reflect.DeepEqual(stated.Decision, proven.Decision) {
		return nil
	}
	statedJSON, err := stated.MarshalJSON()
	if err != nil {
		return fmt.Errorf("%s: %w", member, err)
	}
	if provenJSON := record.Encode(proven); !bytes.Equal(statedJSON, provenJSON) {
		return fmt.Errorf("%s%s differs from the certified record", member, findDifference(statedJSON, provenJSON))
	}
	return nil
}

func (v *Verifier) openCertificate(certificate *Certificate) (certified, error) {
	memberships, err := v.resolveEpochs(certificate)
	if err != nil {
		return certified{}, err
	}
	membership := memberships[len(memberships)-1]
	entry, err := openRecord(certificate, membership, v.verifyCheckpoint)
	if err != nil {
		return certified{}, err
	}
	if claimID, _, isInHistory := entry.GetHistoryPosition(); isInHistory {
		if owner := v.config.GetOrigin(v.config.FindCommittee(claimID)); owner != membership.Origin {
			return certified{}, fmt.Errorf("claim %s belongs to committee %s, but %s certified it", claimID, owner, membership.Origin)
		}
	}
	if entry.Exclusion != nil {
		if err := checkExclusion(entry.Exclusion, memberships); err != nil {
			return certified{}, err
		}
	}
	return certified{entry: entry, memberships: memberships}, nil
}

// checkpointCheck verifies one note, once. The results of a commit arrive together, on many goroutines.
type checkpointCheck func() (checkpoint.Checkpoint, error)

func (v *Verifier) verifyCheckpoint(signedNote string, membership *cluster.Membership) (checkpoint.Checkpoint, error) {
	key := cacheKey{membership, signedNote}
	check, found := v.checkpoints.Get(key)
	if !found {
		check = sync.OnceValues(func() (checkpoint.Checkpoint, error) { return verifyCheckpoint(signedNote, membership) })
		if concurrent, found, _ := v.checkpoints.PeekOrAdd(key, check); found {
			check = concurrent
		}
	}
	verified, err := check()
	if err != nil {
		v.checkpoints.Remove(key)
	}
	return verified, err
}

func verifyCheckpoint(signedNote string, membership *cluster.Membership) (checkpoint.Checkpoint, error) {
	return checkpoint.Verify([]byte(signedNote), membership)
}

// AdvanceEpoch returns the membership that follows membership, given the certificate of the
// epoch record between them. It ignores epochCertificate.Epochs.
func AdvanceEpoch(membership *cluster.Membership, epochCertificate *Certificate) (*cluster.Membership, error) {
	entry, err := openRecord(epochCertificate, membership, verifyCheckpoint)
	if err != nil {
		return nil, err
	}
	return applyEpochRecord(membership, entry)
}

func applyEpochRecord(membership *cluster.Membership, entry record.Entry) (*cluster.Membership, error) {
	if entry.Epoch == nil || entry.Epoch.Epoch != membership.Epoch+1 {
		return nil, fmt.Errorf("the record of kind %q does not start epoch %d", entry.Kind, membership.Epoch+1)
	}
	return entry.Epoch.ApplyTo(membership)
}

// openRecord checks certificate against the keys of one epoch and decodes its record.
func openRecord(
	certificate *Certificate, membership *cluster.Membership,
	verifyNote func(string, *cluster.Membership) (checkpoint.Checkpoint, error),
) (record.Entry, error) {
	if certificate.Version != CertificateVersion {
		return record.Entry{}, fmt.Errorf("certificate version is %d; this release reads version %d", certificate.Version, CertificateVersion)
	}
	signed, err := verifyNote(certificate.Checkpoint, membership)
	if err != nil {
		return record.Entry{}, err
	}
	if err := merklelog.VerifyInclusion(certificate.Record, certificate.Index, certificate.InclusionProof, signed.Size, signed.Root); err != nil {
		return record.Entry{}, fmt.Errorf("inclusion_proof: %w", err)
	}
	return record.Decode(certificate.Record)
}
