package main

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

type auditVote struct {
	Replica         int       `json:"replica"`
	Late            bool      `json:"late"`
	Answer          answer    `json:"answer"`
	Proof           voteProof `json:"proof"`
	Rationale       *string   `json:"rationale"`
	RationaleBase64 []byte    `json:"rationale_base64"`
	IsUnreachable   bool      `json:"rationale_unreachable"`
}

type auditBundle struct {
	Claim       claim           `json:"claim"`
	Policy      json.RawMessage `json:"policy"`
	Votes       []auditVote     `json:"votes"`
	SecondVotes []auditVote     `json:"second_votes"`
	History     historyContext  `json:"history"`
	Inputs      struct {
		Standings       []string  `json:"standings"`
		Awaited         []bool    `json:"awaited"`
		Expired         bool      `json:"expired"`
		Caution         uint64    `json:"caution,string"`
		CorrelatedPairs [][2]byte `json:"correlated_pairs"`
	} `json:"inputs"`
}

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}

// verifyAudit checks a bundle against its decision, and returns the replicas whose vote names a
// rationale that the bundle lacks.
func (v *verifier) verifyAudit(bundle *auditBundle, decision *entry, keysByEpoch [][]string) ([]int, error) {
	p, err := parsePolicy(bundle.Policy)
	if err != nil {
		return nil, err
	}
	if bundle.Claim.computeDigest() != decision.ClaimDigest || p.digest != decision.PolicyDigest {
		return nil, errors.New("claim or policy does not match the decision's digest")
	}
	if count := len(v.getMembers(decision)); len(bundle.Inputs.Standings) != count || len(bundle.Inputs.Awaited) != count {
		return nil, fmt.Errorf("inputs do not have %d ballots", count)
	}
	var missingRationales []int
	bundle.Claim.History = bundle.History
	firstBallots := map[int]*auditVote{}
	for index, listed := range bundle.listVotes() {
		signed, err := v.verifyVote(&listed.Proof, listed.Replica, keysByEpoch)
		if err != nil {
			return nil, err
		}
		if digest(signed.subject) != bundle.Claim.computeSubject(p.digest) || signed.Verdict != "" &&
			(signed.Verdict != listed.Answer.Verdict || signed.PayoutCents != listed.Answer.PayoutCents ||
				!slices.Equal(signed.ReasonCodes, listed.Answer.ReasonCodes)) {
			return nil, fmt.Errorf("subject or answer of replica %d differs from its signed vote", listed.Replica)
		}
		listed.Answer = signed.answer
		if index < len(bundle.Votes) && (signed.ordinal < 2 || signed.ordinal == 3 && listed.Late) {
			firstBallots[listed.Replica] = listed
		} else if first := firstBallots[listed.Replica]; first == nil || signed.ordinal != 2 ||
			hex.EncodeToString(signed.firstBallotDigest) != formatDigest(hashParts(first.Proof.Item)) ||
			first.Proof.Header.Incarnation != listed.Proof.Header.Incarnation {
			return nil, fmt.Errorf("second ballot of replica %d does not follow its first ballot", listed.Replica)
		}
		rationale := listed.RationaleBase64
		if listed.Rationale != nil {
			rationale = []byte(*listed.Rationale)
		}
		if rationale == nil && len(signed.rationaleDigest) > 0 {
			missingRationales = append(missingRationales, listed.Replica)
		} else if actual := hashParts(rationale); rationale != nil && !bytes.Equal(actual[:], signed.rationaleDigest) {
			return nil, fmt.Errorf("rationale of replica %d does not match its digest", listed.Replica)
		}
	}
	if actual := bundle.computeVotesDigest(); actual != decision.VotesDigest {
		return nil, fmt.Errorf("votes digest is %s, expected %s", actual, decision.VotesDigest)
	}
	return missingRationales, checkSupporters(bundle, p, &decision.record)
}

// listVotes returns the first ballots and then the second ballots.
func (b *auditBundle) listVotes() []*auditVote {
	var votes []*auditVote
	for _, list := range [][]auditVote{b.Votes, b.SecondVotes} {
		for index := range list {
			votes = append(votes, &list[index])
		}
	}
	return votes
}

func (b *auditBundle) listCountedVotes(replica int) []*auditVote {
	return slices.DeleteFunc(b.listVotes(), func(listed *auditVote) bool { return listed.Late || listed.Replica != replica })
}

// getLastAnswer returns the last counted answer of replica. An abstention replaces nothing.
func (b *auditBundle) getLastAnswer(replica int) answer {
	var last answer
	for _, counted := range b.listCountedVotes(replica) {
		if counted.Answer.Verdict != "" {
			last = counted.Answer
		}
	}
	return last
}

func (b *auditBundle) computeVotesDigest() string {
	message := append([]byte("quorate votes v1\x00"), encodeBool(b.Inputs.Expired))
	message = append(message, encodeUint64(b.Inputs.Caution)...)
	for replica, replicaStatus := range b.Inputs.Standings {
		counted := b.listCountedVotes(replica)
		message = append(message, byte(slices.Index([]string{"active", "abstaining", "excluded", "non_voting"}, replicaStatus)),
			encodeBool(b.Inputs.Awaited[replica]), byte(len(counted)))
		for _, listed := range counted {
			itemDigest := hashParts(listed.Proof.Item)
			message = append(message, itemDigest[:]...)
		}
	}
	for _, pair := range b.Inputs.CorrelatedPairs {
		message = append(message, pair[:]...)
	}
	return formatDigest(hashParts(message))
}

// checkSupporters checks that each supporter signed an answer that agrees with the commit.
func checkSupporters(bundle *auditBundle, p *policy, decision *record) error {
	var payouts []int64
	for _, replica := range decision.Supporters {
		last := bundle.getLastAnswer(replica)
		if bundle.Inputs.Standings[replica] == "excluded" || last.Verdict != decision.Verdict ||
			decision.Outcome == semanticCommit && !slices.Equal(last.ReasonCodes, decision.ReasonCodes) {
			return fmt.Errorf("supporter %d has no counted vote that agrees with the decision", replica)
		}
		payouts = append(payouts, last.PayoutCents)
	}
	if decision.PayoutCents == nil || len(payouts) == 0 {
		return nil
	}
	lowest, highest := slices.Min(payouts), slices.Max(payouts)
	if highest-lowest > max(p.Tolerance.MinimumCents, lowest*p.Tolerance.BasisPoints/10000) ||
		*decision.PayoutCents < lowest || *decision.PayoutCents > highest {
		return fmt.Errorf("supporters' payouts %v do not agree on %d", payouts, *decision.PayoutCents)
	}
	return nil
}
