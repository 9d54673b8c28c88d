package consensus

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/block"
)

// TestTranscripts replays testdata; -rewrite regenerates the outputs.
//
// The committee is A, B, C and D, and the core belongs to A. The leaders of rounds 1, 2, 3, 4
// are B, C, D, A. A block is named by author and round: B2 is B's block of round 2, B2' a
// conflicting one, and B2* one with payload. The line "B2 C2: A1 B1 C1" defines two blocks with
// those parents, and "rounds 2 5 ABC" fully connected rounds of those authors.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var state transcript
		datadriven.RunTest(t, path, state.runCommand)
	})
}

type transcript struct {
	core   *Core
	now    time.Duration
	blocks map[string]*block.Block
	names  map[block.Reference]string
}

func (s *transcript) runCommand(t *testing.T, command *datadriven.TestData) string {
	var output []string
	switch command.Cmd {
	case "new":
		config := NewConfig(4, 0)
		command.MaybeScanArgs(t, "garbage-depth", &config.GarbageDepth)
		*s = transcript{core: New(config, nil), blocks: map[string]*block.Block{}, names: map[block.Reference]string{}}
	case "restart-from-position":
		s.core = New(s.core.config, s.core.GetPosition())
	case "define":
		s.parseBlocks(t, command.Input)
	case "add":
		for _, added := range s.parseBlocks(t, command.Input) {
			sender := string(rune('A' + added.Author))
			command.MaybeScanArgs(t, "sender", &sender)
			s.core.AddBlock(s.now, int(sender[0]-'A'), added)
		}
	case "advance":
		duration, err := time.ParseDuration(command.CmdArgs[0].Key)
		require.NoError(t, err)
		s.now += duration
	case "disconnect":
		s.core.SetConnected(int(command.CmdArgs[0].Key[0]-'A'), false)
	case "exclude":
		s.core.SetExcluded(int(command.CmdArgs[0].Key[0]-'A'), true)
	case "start":
		var firstRound uint64
		command.MaybeScanArgs(t, "first-round", &firstRound)
		s.core.StartProposing(firstRound, !command.HasArg("lost-state"))
	case "propose":
		output = s.signProposals(command.HasArg("payload"))
	case "slots":
		output = s.formatSlots()
	case "commit":
		output = s.takeCommits()
	case "effects":
		output = s.takeEffects(command.HasArg("hide-accepted"))
	default:
		t.Fatalf("unknown command %q", command.Cmd)
	}
	return strings.Join(output, "\n")
}

func (s *transcript) parseBlocks(t *testing.T, input string) []*block.Block {
	var parsed []*block.Block
	for line := range strings.Lines(input) {
		var first, last int
		var authors string
		if _, err := fmt.Sscanf(line, "rounds %d %d %s", &first, &last, &authors); err == nil {
			for round := first; round <= last; round++ {
				parents := ""
				if round > 1 {
					parents = formatRoundNames(authors, round-1)
				}
				parsed = append(parsed, s.parseBlocks(t, formatRoundNames(authors, round)+":"+parents)...)
			}
			continue
		}
		names, parentNames, _ := strings.Cut(line, ":")
		var parents []block.Reference
		for name := range strings.FieldsSeq(parentNames) {
			require.Contains(t, s.blocks, name)
			parents = append(parents, s.blocks[name].Reference)
		}
		for name := range strings.FieldsSeq(names) {
			parsed = append(parsed, s.defineBlock(name, parents))
		}
	}
	return parsed
}

func formatRoundNames(authors string, round int) string {
	var names []string
	for _, author := range authors {
		names = append(names, fmt.Sprintf("%c%d", author, round))
	}
	return strings.Join(names, " ")
}

func (s *transcript) defineBlock(name string, parents []block.Reference) *block.Block {
	name, hasPayload := strings.CutSuffix(name, "*")
	if s.blocks[name] == nil {
		round, _ := strconv.ParseUint(strings.TrimRight(name[1:], "'"), 10, 64)
		reference := block.Reference{Round: round, Author: int(name[0] - 'A'), Digest: sha256.Sum256([]byte(name))}
		s.blocks[name] = &block.Block{Reference: reference, Parents: slices.SortedFunc(slices.Values(parents), block.Reference.Compare)}
		s.names[reference] = name
		if hasPayload {
			s.blocks[name].Items = [][]byte{[]byte(name)}
		}
	}
	return s.blocks[name]
}

func (s *transcript) formatReferences(references ...block.Reference) string {
	var names []string
	for _, reference := range references {
		names = append(names, s.names[reference])
	}
	return strings.Join(names, " ")
}

func (s *transcript) formatBlocks(blocks ...*block.Block) string {
	return s.formatReferences(listReferences(blocks)...)
}

func listReferences(blocks []*block.Block) []block.Reference {
	var references []block.Reference
	for _, listed := range blocks {
		references = append(references, listed.Reference)
	}
	return references
}

func (s *transcript) signProposals(hasPayload bool) []string {
	var output []string
	for {
		proposal, found := s.core.NextProposal(s.now, hasPayload)
		if !found {
			break
		}
		signed := s.defineBlock(fmt.Sprintf("A%d", proposal.Round), proposal.Parents)
		s.core.AddBlock(s.now, 0, signed)
		line := strings.TrimSpace(s.formatBlocks(signed) + ": " + s.formatReferences(proposal.Parents...))
		if proposal.IsBackfill {
			line += " (backfill)"
		}
		output = append(output, line)
	}
	status := "no deadline"
	if deadline := s.core.proposer.deadline; deadline != NoDeadline {
		status = fmt.Sprintf("deadline in %v", deadline-s.now)
	}
	return append(output, fmt.Sprintf("%s, %d timeouts", status, s.core.GetLeaderTimeoutCount()))
}

func (s *transcript) formatSlots() []string {
	var output []string
	s.core.decideSlots()
	for round := s.core.committedRound + 1; round <= s.core.GetHighestRound(); round++ {
		namesByDecision := map[string][]string{}
		for author, slot := range s.core.dag.getRound(round).slots {
			decision, name := "skip", fmt.Sprintf("%c%d", 'A'+author, round)
			if slot.committed != nil {
				decision, name = "commit", s.names[slot.committed.Reference]
			}
			if !slot.isDecided {
				decision = "undecided"
			} else if _, isDirect := s.core.applyDirectRule(&slot); !isDirect {
				decision = "indirect " + decision
			}
			namesByDecision[decision] = append(namesByDecision[decision], name)
		}
		var groups []string
		for _, decision := range slices.Sorted(maps.Keys(namesByDecision)) {
			groups = append(groups, decision+" "+strings.Join(namesByDecision[decision], " "))
		}
		output = append(output, strings.Join(groups, "; "))
	}
	return output
}

func (s *transcript) takeCommits() []string {
	var output []string
	for commit, found := s.core.NextCommit(); found; commit, found = s.core.NextCommit() {
		line := fmt.Sprintf("round %d delivers %s", commit.Round, s.formatBlocks(commit.Blocks...))
		if len(commit.Collected) > 0 {
			line += "; collected " + s.formatBlocks(commit.Collected...)
		}
		output = append(output, line)
	}
	return append(output, fmt.Sprintf("garbage round %d", s.core.GetGarbageRound()))
}

func (s *transcript) takeEffects(hideAccepted bool) []string {
	var output []string
	effects := s.core.TakeEffects(s.now)
	if len(effects.Accepted) > 0 && !hideAccepted {
		output = append(output, "accepted "+s.formatBlocks(effects.Accepted...))
	}
	for _, conflict := range effects.Conflicts {
		output = append(output, "conflict "+s.formatBlocks(conflict.First, conflict.Second))
	}
	for _, fetch := range effects.Fetches {
		output = append(output, fmt.Sprintf("fetch %s from %c", s.formatReferences(fetch.References...), 'A'+fetch.Peer))
	}
	return output
}
