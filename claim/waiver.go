package claim

// WaiverCause is the way in which a replica's ballot was waived.
type WaiverCause string

const (
	// WaivedByAdmin means that the admin has waived the replica's missing ballots and its abstentions.
	WaivedByAdmin WaiverCause = "waiver"
	// WaivedWithDissent means that the admin has waived those and its contests.
	WaivedWithDissent WaiverCause = "dissent_waiver"
	// WaivedByExclusion means that the replica is excluded.
	WaivedByExclusion WaiverCause = "exclusion"
	// WaivedByRemoval means that the replica was removed from the committee after the admission.
	WaivedByRemoval WaiverCause = "removal"
	// WaivedByTimeout means that the policy's release timeout has passed. It releases only unanimous answers.
	WaivedByTimeout WaiverCause = "timeout"
)

// Waiver names a replica whose missing ballot, abstention or contest a record has not waited for or counted.
type Waiver struct {
	Replica int         `json:"replica"`
	Cause   WaiverCause `json:"cause"`
}
