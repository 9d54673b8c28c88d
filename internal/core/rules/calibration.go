package rules

// OneVote is the unit of calibration: its rates and cumulative sums are in parts per million of one vote.
const OneVote = 1_000_000

const percent = OneVote / 100

// Calibration holds the parameters of the family baselines, the replica statuses and the support margin.
// journal/standing.md derives their values.
type Calibration struct {
	// A new committee starts from the estimate InitialBaseline, weighted as InitialClaimCount claims.
	InitialBaseline, InitialClaimCount int64
	// A rate is a moving average. Its span is the number of claims since the latest change up to
	// ShortSpan, and then that number divided by SpanDivisor up to LongSpan, which forgets a gradual ramp.
	ShortSpan, LongSpan, SpanDivisor int64
	// The baseline is refined at most once in RefinementInterval claims, and only by RefinementStep or
	// more, so that a stable family adds no records to the log.
	RefinementInterval, RefinementStep int64
	// A member that was not scored on MaxUnscoredStreak consecutive claims is left out of the baseline.
	MaxUnscoredStreak int64
	// Tallies close out of order, so the two versions alternate around a prompt update. A version is
	// adopted after PromptVersionStreak consecutive votes.
	PromptVersionStreak int64
	// MaxPromptVersionBytes bounds the prefix of a prompt version that reaches calibration.
	MaxPromptVersionBytes int

	// Two CUSUM statistics detect a change of a family's rate. Each reference value lies between the
	// baseline and the nearest rate that must be detected quickly. The limits trade detection delay
	// against false alarms, and IncreaseLimit grows with the baseline, as the variance of a sample does.
	IncreaseReference, DecreaseReference, IncreaseLimit BaselineFunction
	DecreaseLimit                                       int64
	// Below MinDecreasingBaseline a decrease is mostly chance, and is left to the refinement.
	MinDecreasingBaseline int64

	// These detectors make a replica abstaining.
	MajorityDetector, OutlierDetector, VerdictBlockingDetector, FormBlockingDetector Detector
	// OutlierDetector tolerates OutlierFactor times a member's expected rate plus OutlierMargin, up to
	// its ToleratedRate.
	OutlierFactor, OutlierMargin int64
	// FormBlockingDetector tolerates a member's expected rate, or InitialBaseline if that is higher, plus
	// FormBlockingMargin, up to its ToleratedRate. An honest replica blocks at most as often as it diverges.
	FormBlockingMargin int64
	// With HasCorrelatedPairs, the two blocking detectors make a replica a frequent blocker instead of
	// abstaining. It then forms no contest with the replicas for which PairDetector has an alarm.
	HasCorrelatedPairs bool
	PairDetector       Detector
	// OutlierDetector tolerates MinOutlierRate however far a Byzantine majority of the family lowers the baseline.
	MinOutlierRate int64
	// With SkipsAmbiguousClaims, MajorityDetector and OutlierDetector ignore a claim on which no form has
	// most answers, or on which more than f replicas agree on another form.
	SkipsAmbiguousClaims bool
	// BlockingShortfall is the number of supporters that a candidate may lack and still count as blocked,
	// because its contest has prevented the revote. Copying an honest replica's error would otherwise be free.
	BlockingShortfall int
	// With JudgesEveryVerdict, rivals of a verdict count as blockers, and toward the support margin, although they contest no form.
	JudgesEveryVerdict bool
	// With ToleratesReordering, MajorityDetector and OutlierDetector use AddReorderedSample. The order in which
	// tallies close depends on their votes, and any replica can choose it by withholding its own.
	ToleratesReordering bool
	// The newest votes then count only if the replica has since cast fewer than MinAgreeingOpenVotes agreeing
	// votes on the OpenSampleRadius open tallies to either side.
	MinAgreeingOpenVotes, OpenSampleRadius int
	// MajorityDetector also reaches its limit if all but one of the last NewestVoteCount votes diverge, unless that is 0.
	NewestVoteCount int
	// With ExemptsCorroborated, a ballot that agrees with more than f others does not diverge. Liars can move the
	// reference by up to one tolerance, but a ballot that agrees with a committed form agrees with half of its supporters.
	ExemptsCorroborated bool
	// With ExemptsAgreeing, no detector of a replica or a pair counts a replica that agrees with a form that can commit.
	// If no form has t supporters, a replica that agrees with more than f others blocks no form.
	ExemptsAgreeing bool
	// With UsesCertifiedForm, the form that can commit is the certified one. Otherwise it is recomputed with the late ballots.
	UsesCertifiedForm bool
	// With ScoresLateBlockers, the detectors of blocking and of pairs also see the ballots that follow the close of their tally.
	ScoresLateBlockers bool
	// A replica whose last SuspectStreak votes diverge is likely to become abstaining.
	SuspectStreak int

	// DriftedBaseline is the baseline from which a family counts as drifted.
	DriftedBaseline int64
	// CodivergenceDetector detects errors that families share. It tolerates twice the share of claims on
	// which two healthy families give the same minority answer by chance.
	CodivergenceDetector Detector
	// With CountsCanceledRivals, it assumes that a model call that was canceled at the decision would have joined a rival answer.
	CountsCanceledRivals bool
	// With CountsRepeatedDisputes, it also sees the attempts that follow open dissent.
	CountsRepeatedDisputes bool
	// With AlwaysHasSupportMargin, no number of supporters settles a contest.
	AlwaysHasSupportMargin bool
}

// Detector holds the parameters of a one-sided CUSUM. Each event adds OneVote to the sum, and each
// sample subtracts ToleratedRate. The alarm lasts from when the sum reaches Limit until it is down to
// Release. The sum is capped at Limit, so the time to return does not depend on how long the cause lasted.
type Detector struct{ ToleratedRate, Limit, Release int64 }

// AddSample updates sum, and reports whether the alarm is raised afterwards.
func (d Detector) AddSample(sum *int64, isEvent, hadAlarm bool) (hasAlarm bool) {
	if isEvent {
		*sum += OneVote
	}
	*sum = min(max(*sum-d.ToleratedRate, 0), d.Limit)
	return *sum == d.Limit || hadAlarm && *sum > d.Release
}

// ScaleSample returns a detector for which one sample stands for sampleCount, of which at most one is an event.
func (d Detector) ScaleSample(sampleCount int64) Detector {
	d.ToleratedRate *= sampleCount
	return d
}

// AddReorderedSample is AddSample for a sample that may have overtaken, or been overtaken by, pendingCount others.
// The alarm is raised only if it would be although none of those were an event, and samples without an event
// leave a credit in case all of them are.
func (d Detector) AddReorderedSample(sum *int64, isEvent, hadAlarm bool, pendingCount int) (hasAlarm bool) {
	if hadAlarm {
		return d.AddSample(sum, isEvent, hadAlarm)
	}
	if isEvent {
		*sum += OneVote
	}
	*sum = max(*sum-d.ToleratedRate, -int64(pendingCount)*(OneVote-d.ToleratedRate))
	if hasAlarm = *sum >= d.Limit+int64(pendingCount)*d.ToleratedRate; hasAlarm {
		*sum = d.Limit
	}
	return hasAlarm
}

// BaselineFunction is a linear function of a family's baseline.
type BaselineFunction struct{ SlopePercent, Offset int64 }

// ComputeValue returns SlopePercent percent of baseline, rounded down, plus Offset.
func (f BaselineFunction) ComputeValue(baseline int64) int64 {
	return baseline*f.SlopePercent/100 + f.Offset
}

var calibrationVersion2 = Calibration{
	InitialBaseline:       3 * percent,
	InitialClaimCount:     1024,
	ShortSpan:             256,
	LongSpan:              4096,
	SpanDivisor:           3,
	RefinementInterval:    64,
	RefinementStep:        15 * percent / 10,
	MaxUnscoredStreak:     64,
	PromptVersionStreak:   16,
	MaxPromptVersionBytes: 64,

	IncreaseReference:     BaselineFunction{SlopePercent: 125, Offset: 4 * percent},
	DecreaseReference:     BaselineFunction{SlopePercent: 55},
	IncreaseLimit:         BaselineFunction{SlopePercent: 3000, Offset: 330 * percent},
	DecreaseLimit:         550 * percent,
	MinDecreasingBaseline: 6 * percent,

	MajorityDetector:        Detector{ToleratedRate: 2 * OneVote / 3, Limit: 17 * (OneVote - 2*OneVote/3)},
	OutlierDetector:         Detector{ToleratedRate: 55 * percent, Limit: 20 * OneVote, Release: 10 * OneVote},
	VerdictBlockingDetector: Detector{ToleratedRate: 125 * percent / 100, Limit: 20 * OneVote, Release: 16 * OneVote},
	FormBlockingDetector:    Detector{ToleratedRate: 8 * percent, Limit: 20 * OneVote, Release: 8 * OneVote},
	OutlierFactor:           2,
	OutlierMargin:           15 * percent,
	FormBlockingMargin:      15 * percent / 10,
	NewestVoteCount:         20,

	DriftedBaseline:      10 * percent,
	CodivergenceDetector: Detector{ToleratedRate: 45 * percent / 100, Limit: 10 * OneVote},
}

func newCalibrationVersion3() Calibration {
	version3 := calibrationVersion2
	version3.BlockingShortfall, version3.MinOutlierRate, version3.SkipsAmbiguousClaims = 1, 25*percent, true
	version3.HasCorrelatedPairs, version3.PairDetector = true, Detector{ToleratedRate: percent / 10, Limit: 3 * OneVote}
	version3.FormBlockingMargin, version3.FormBlockingDetector.Release = percent, 0
	version3.SuspectStreak, version3.ToleratesReordering = 4, true
	version3.MinAgreeingOpenVotes, version3.OpenSampleRadius = 3, 1024
	return version3
}

func newCalibrationVersion4() Calibration { return newCalibrationWithRunLength(10_000) }

// Version 5 marks a replica early, because a mark no longer lets a contested claim be paid.
func newCalibrationVersion5() Calibration {
	version5 := newCalibrationWithRunLength(80)
	version5.AlwaysHasSupportMargin, version5.UsesCertifiedForm = true, true
	return version5
}

func newCalibrationVersion6() Calibration {
	version6 := newCalibrationVersion5()
	version6.ScoresLateBlockers = true
	return version6
}

// newCalibrationWithRunLength returns parameters under which no run of toleratedRunLength events raises an alarm.
func newCalibrationWithRunLength(toleratedRunLength int64) Calibration {
	created := newCalibrationVersion3()
	created.JudgesEveryVerdict, created.CountsCanceledRivals, created.CountsRepeatedDisputes = true, true, true
	created.NewestVoteCount, created.ExemptsCorroborated, created.ExemptsAgreeing = 0, true, true
	// The distance from Limit to Release stays the same.
	for detector, minRate := range map[*Detector]int64{
		&created.MajorityDetector:        created.MajorityDetector.ToleratedRate,
		&created.OutlierDetector:         created.MinOutlierRate,
		&created.VerdictBlockingDetector: created.VerdictBlockingDetector.ToleratedRate,
		&created.FormBlockingDetector:    created.InitialBaseline + created.FormBlockingMargin,
	} {
		detector.Limit += toleratedRunLength * (OneVote - minRate)
		detector.Release += toleratedRunLength * (OneVote - minRate)
	}
	return created
}
