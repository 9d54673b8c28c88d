package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
)

// epochChainTable numbers the distinct values of the member epochs, from 1. Every certificate repeats its whole
// chain, which would otherwise be most of a recording with membership changes.
type epochChainTable map[string]int

// replaceChains returns a copy of o whose body has epoch_chain numbers, and which defines the chains that are new.
func (t epochChainTable) replaceChains(o operation) *operation {
	const start, end = `"epochs":[{`, `}]`
	var body []byte
	remaining := o.Body
	for {
		before, after, hasStart := bytes.Cut(remaining, []byte(start))
		chain, rest, hasEnd := bytes.Cut(after, []byte(end))
		if !hasStart || !hasEnd {
			o.Body = slices.Concat(body, remaining)
			return &o
		}
		if t[string(chain)] == 0 {
			t[string(chain)] = len(t) + 1
			o.NewEpochChains = append(o.NewEpochChains, fmt.Appendf(nil, "[{%s}]", chain))
		}
		body, remaining = fmt.Appendf(append(body, before...), `"epoch_chain":%d`, t[string(chain)]), rest
	}
}

// epochChain is what the member epochs of a certificate proves.
type epochChain struct {
	keysByEpoch    [][]string
	membersByEpoch map[int][]member
	// epochEnds holds the size of the checkpoint that ends each earlier epoch.
	epochEnds []int
}

func (v *verifier) verifyEpochs(certificates []certificate) (*epochChain, error) {
	chain := &epochChain{keysByEpoch: [][]string{listVoterKeys(v.initialMembers)}, membersByEpoch: map[int][]member{}}
	for epoch := range certificates {
		change, err := v.verifyLeaf(&certificates[epoch], chain.keysByEpoch)
		if err != nil {
			return nil, fmt.Errorf("epochs[%d]: %w", epoch, err)
		}
		keys := slices.Clone(chain.keysByEpoch[epoch])
		if change.Kind != "epoch" || change.Epoch != epoch+1 || change.Replica < 0 || change.Replica >= len(keys) {
			return nil, fmt.Errorf("epochs[%d] holds the record %s", epoch, change.leaf)
		}
		if change.Replicas != nil {
			keys, chain.membersByEpoch[change.Epoch] = listVoterKeys(change.Replicas), change.Replicas
		} else if keys[change.Replica] != "" {
			keys[change.Replica] = change.VerifierKey
		}
		chain.keysByEpoch, chain.epochEnds = append(chain.keysByEpoch, keys), append(chain.epochEnds, change.checkpoint.treeSize)
	}
	return chain, nil
}

// loadEpochChain verifies the epochs of c. definitions holds the numbered chains of the recording, each of which it verifies once.
func (v *verifier) loadEpochChain(c *certificate, definitions []json.RawMessage) (*epochChain, error) {
	if c.EpochChain == 0 {
		return v.verifyEpochs(c.Epochs)
	}
	if cached, isCached := v.epochChains.Load(c.EpochChain); isCached {
		return cached.(*epochChain), nil
	}
	var certificates []certificate
	if c.EpochChain < 0 || c.EpochChain > len(definitions) || json.Unmarshal(definitions[c.EpochChain-1], &certificates) != nil {
		return nil, fmt.Errorf("epoch_chain %d is undefined or malformed", c.EpochChain)
	}
	chain, err := v.verifyEpochs(certificates)
	if err == nil {
		v.epochChains.Store(c.EpochChain, chain)
	}
	return chain, err
}
