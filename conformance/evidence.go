package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
)

type evidence struct {
	Version int             `json:"version"`
	Kind    string          `json:"kind"`
	Replica int             `json:"replica"`
	Headers []header        `json:"headers,omitempty"`
	Votes   []voteProof     `json:"votes,omitempty"`
	Facts   *claim          `json:"facts,omitempty"`
	Policy  json.RawMessage `json:"policy,omitempty"`
}

// verifyEvidence returns nil if e proves a fault of replica.
func (v *verifier) verifyEvidence(e *evidence, replica int, keysByEpoch [][]string) error {
	if e == nil || e.Version < 1 || e.Version > 2 || e.Replica != replica {
		return fmt.Errorf("no evidence of version 1 or 2 against replica %d", replica)
	}
	for index := range e.Headers {
		if err := v.verifyHeader(&e.Headers[index], replica, keysByEpoch); err != nil {
			return err
		}
	}
	var votes []*vote
	for index := range e.Votes {
		verified, err := v.verifyVote(&e.Votes[index], replica, keysByEpoch)
		if err != nil {
			return err
		}
		votes = append(votes, verified)
	}
	switch {
	case e.Kind == "block_equivocation" && len(e.Headers) == 2:
		first, second := &e.Headers[0], &e.Headers[1]
		if !haveSameIncarnation(first, second) || first.Round != second.Round ||
			first.encodeSignedMessage(v.origin) == second.encodeSignedMessage(v.origin) && bytes.Equal(first.Signature, second.Signature) {
			return errors.New("headers do not conflict within one round and incarnation")
		}
	case e.Kind == "vote_equivocation" && len(votes) == 2:
		if !haveSameIncarnation(&e.Votes[0].Header, &e.Votes[1].Header) || !bytes.Equal(votes[0].subject, votes[1].subject) ||
			votes[0].ordinal != votes[1].ordinal || bytes.Equal(e.Votes[0].Item, e.Votes[1].Item) {
			return errors.New("votes do not conflict within one subject, ordinal and incarnation")
		}
	case e.Kind == "failed_check" && len(votes) == 1 && e.Facts != nil && e.Facts.Narrative == "":
		p, err := parsePolicy(e.Policy)
		if err != nil {
			return err
		}
		if digest(votes[0].subject) != e.Facts.computeSubject(p.digest) {
			return errors.New("vote subject does not follow from the facts and the policy")
		}
		if votes[0].Verdict == "" || p.checkAnswer(e.Facts, votes[0].answer, false) == nil {
			return fmt.Errorf("vote %+v is an abstention or passes the policy", votes[0].answer)
		}
	default:
		return fmt.Errorf("evidence members do not match kind %q", e.Kind)
	}
	return nil
}

func haveSameIncarnation(first, second *header) bool {
	return first.Epoch == second.Epoch && first.Incarnation == second.Incarnation
}
