package main

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/localcluster/portlease"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/verify"
)

const (
	zstdMagic   = "\x28\xb5\x2f\xfd"
	learnerName = "node-4"
)

// erasureCluster has decided many claims at once, so that they share blocks and segments.
type erasureCluster struct {
	*restoredCluster
	claims []*claim.Claim
	// secrets are random, so the store's compression, which only replaces repetitions, leaves them as they are.
	secrets           []string
	bucketDirectories []string
}

func (c *erasureCluster) addSecret() string {
	c.secrets = append(c.secrets, rand.Text())
	return c.secrets[len(c.secrets)-1]
}

// listFilesWithSecrets searches the whole deployment and its buckets, whose compressed objects it decompresses.
func (c *erasureCluster) listFilesWithSecrets() (paths []string) {
	for _, directory := range append([]string{c.directory}, c.bucketDirectories...) {
		require.NoError(c.t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
			content, _ := os.ReadFile(path) // A process may have removed it.
			if start := bytes.Index(content, []byte(zstdMagic)); start >= 0 && directory != c.directory {
				decoder, err := zstd.NewReader(bytes.NewReader(content[start:]))
				require.NoError(c.t, err)
				defer decoder.Close()
				decompressed, _ := io.ReadAll(decoder)
				content = append(content, decompressed...)
			}
			if slices.ContainsFunc(c.secrets, func(secret string) bool {
				return bytes.Contains(content, []byte(secret[:13])) || bytes.Contains(content, []byte(secret[13:]))
			}) {
				paths = append(paths, path)
			}
			return nil
		}))
	}
	return paths
}

// readShards returns every record in the shard files of a node, whether or not its index has it.
func (c *erasureCluster) readShards(name string) (shards []*wire.Shard) {
	paths, err := filepath.Glob(filepath.Join(c.getDataPath(name), "rationales", "*"+shardstore.FileSuffix))
	require.NoError(c.t, err)
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		if len(content) < 24 {
			continue
		}
		for _, record := range bytes.Split(content[24:], content[12:20])[1:] {
			shard := &wire.Shard{}
			require.NoError(c.t, shard.UnmarshalVT(record[8:][:binary.BigEndian.Uint32(record)]))
			shards = append(shards, shard)
		}
	}
	return shards
}

// countRationaleShards returns the shards on a node that hold a part of the rationales of audit, and the other
// replies in its rewritten segments.
func (c *erasureCluster) countRationaleShards(name string, audit *verify.AuditBundle) (shardCount, otherReplyCount int) {
	for _, shard := range c.readShards(name) {
		for _, vote := range audit.ListBallots() {
			if request := evidence.NewRationaleRequest(vote); request.GetAuthor() != shard.Author || request.GetSegment() != shard.Segment {
				continue
			} else if !codec.IsRewritten(shard) {
				shardCount++
				continue
			}
			texts, err := codec.ListTexts(shard.Data, nil)
			require.NoError(c.t, err)
			if otherReplyCount += len(texts) - 1; slices.ContainsFunc(texts, func(text []byte) bool { return string(text) == *vote.Rationale }) {
				shardCount++
			}
		}
	}
	return shardCount, otherReplyCount
}

func (c *erasureCluster) waitForMetric(line string, names ...string) {
	for _, name := range names {
		config, err := deployment.LoadNode(c.getPath(name))
		require.NoError(c.t, err)
		require.Eventually(c.t, func() bool {
			response, err := http.Get("http://" + config.MetricsAddress + "/metrics")
			if err != nil {
				return false
			}
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			return strings.Contains(string(body), "\n"+line+"\n")
		}, 3*time.Minute, 100*time.Millisecond, "%s of %s", line, name)
	}
}

// startLearner adds a learner, which stores the claims as a voter does.
func (c *erasureCluster) startLearner() {
	ports, err := portlease.Acquire(deployment.PortsPerNode)
	require.NoError(c.t, err)
	c.t.Cleanup(ports.Release)
	requireProcessSuccess(c.t, "admin", "add-replica", c.getPath("admin"), "--family", "e", "--output", c.getPath(learnerName),
		"--address", ports.GetAddress(0), "--metrics-address", ports.GetAddress(1))
	c.startProcesses(learnerName)
	c.waitUntilReady(learnerName)
}

// eraseHistory repeats the command while the history still takes ballots.
func (c *erasureCluster) eraseHistory(claimID string) {
	require.EventuallyWithT(c.t, func(attempt *assert.CollectT) {
		_, stderr, exitCode := runProcess(c.t, "admin", "erase-history", c.getPath("admin"), claimID)
		assert.Zero(attempt, exitCode, stderr)
		assert.Contains(attempt, stderr, "remains for ever: the history's")
	}, 2*time.Minute, 100*time.Millisecond)
}

func TestErasedHistoryLeavesNoTextInAnyFile(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Run("without a bucket", func(t *testing.T) { checkErasure(t, nil) })
	t.Run("with two buckets", func(t *testing.T) { checkErasure(t, []string{t.TempDir(), t.TempDir()}) })
}

// readArchiveKeys returns the keys with which a bucket has encrypted the evidence of a record, as its index encodes them.
func (c *erasureCluster) readArchiveKeys(directory string, recordIndex uint64) (keys []string) {
	objects, err := bucket.Open("file://" + directory)
	require.NoError(c.t, err)
	require.Eventually(c.t, func() bool {
		pack, err := archive.NewEvidenceReader(objects, 0).OpenPack(c.t.Context(), recordIndex)
		if err != nil || pack.Slots[recordIndex] == nil {
			return false
		}
		for _, extent := range pack.Slots[recordIndex].Extents {
			keys = append(keys, base64.StdEncoding.EncodeToString(extent.Key))
		}
		return keys != nil
	}, 2*time.Minute, 100*time.Millisecond)
	return keys
}

func checkErasure(t *testing.T, bucketDirectories []string) {
	c := &erasureCluster{restoredCluster: &restoredCluster{localCluster: newLocalCluster(t), processes: map[string]*exec.Cmd{}}}
	c.bucketDirectories = bucketDirectories
	t.Cleanup(c.killAll)
	var policy map[string]any
	require.NoError(t, json.Unmarshal(checker.GetDefaultPolicy().GetDocument(), &policy))
	policy["facts"] = []any{map[string]string{"name": "insured", "type": "string"}}
	document, err := json.Marshal(policy)
	require.NoError(t, err)
	arguments := []string{"init", c.directory, "--scenario", c.scenarioPath, "--base-port", strconv.Itoa(c.ports.FirstPort), "--policy", writeTemporaryFile(t, string(document))}
	for _, directory := range bucketDirectories {
		arguments = append(arguments, "--archive", "file://"+directory)
	}
	requireProcessSuccess(t, arguments...)
	if c.startAll(); bucketDirectories != nil {
		c.processes["archiver"] = newProcess(t, "archiver", c.getPath(gatewayName))
		require.NoError(t, c.processes["archiver"].Start())
	}
	c.startLearner()
	var submissions sync.WaitGroup
	for index := range 400 {
		subject := testcluster.NewClaim(index)
		if c.claims = append(c.claims, subject); index == 200 {
			subject.Narrative += c.addSecret()
			subject.DeclaredFacts = claim.DeclaredFacts(fmt.Sprintf(`{"insured":%q}`, c.addSecret()))
		}
		submissions.Go(func() {
			for statusCode := 0; statusCode != http.StatusOK; time.Sleep(10 * time.Millisecond) {
				statusCode, _ = c.sendRequest("/v1/claims", string(subject.Encode()))
			}
		})
	}
	submissions.Wait()
	erasedID, overturn := c.claims[200].ID, *c.claims[200]
	overturn.ID, overturn.Narrative = erasedID+"~1", c.addSecret()
	var before client.History
	require.Eventually(t, func() bool {
		c.requestJSON("/v1/claims/"+erasedID+"/history", "", &before)
		return !before.Results[0].IsWaiting()
	}, time.Minute, 50*time.Millisecond)
	var resolution verify.Event
	resolutionRequest := fmt.Sprintf(`{"expected_sequence": %d, "verdict": "approve", "payout_cents": 100,
		"reason_codes": ["COVERED_LOSS"], "allow_decrease": true, "note": %q, "claim": %s}`, before.Sequence, c.addSecret(), overturn.Encode())
	c.requestJSON("/v1/claims/"+overturn.ID+"/resolution", resolutionRequest, &resolution)
	require.Equal(t, c.secrets[3], resolution.Note.Text)

	adminDirectory := c.getPath("admin")
	requireProcessSuccess(t, "admin", "add-legal-hold", adminDirectory, erasedID)
	requireProcessFailure(t, "has a legal hold", "admin", "erase-history", adminDirectory, erasedID)
	requireProcessFailure(t, "has a legal hold", "admin", "set-retention", adminDirectory, resolution.Record.Time.Format(time.RFC3339Nano))
	requireProcessFailure(t, "name its original claim", "admin", "erase-history", adminDirectory, overturn.ID)
	c.requestJSON("/v1/claims/"+erasedID+"/history", "", &before)
	require.NotNil(t, before.LegalHold)
	requireProcessSuccess(t, "admin", "remove-legal-hold", adminDirectory, erasedID)
	var audit verify.AuditBundle
	c.requestJSON("/v1/claims/"+erasedID+"/audit", "", &audit)
	c.killProcess(nodeNames[0])
	require.Contains(t, strings.Join(c.listFilesWithSecrets(), " "), c.getDataPath(nodeNames[0]), "the search must find a text that exists")
	shardCount, _ := c.countRationaleShards(nodeNames[0], &audit)
	require.Positive(t, shardCount)
	for _, directory := range bucketDirectories {
		c.secrets = slices.Concat(c.secrets, c.readArchiveKeys(directory, audit.Result.Certificate.Index), c.readArchiveKeys(directory, resolution.Certificate.Index))
		require.Contains(t, strings.Join(c.listFilesWithSecrets(), " "), directory)
	}

	// Node 0 is down during the erasure, and node 1 then loses its disk.
	c.eraseHistory(erasedID)
	c.requireProblem("/v1/claims/"+erasedID+"/audit", "", "erased")
	c.startProcesses(nodeNames[0])
	c.waitUntilReady(nodeNames[0])
	c.waitForMetric("quorate_pending_erasures 0", nodeNames...)
	c.killProcess(nodeNames[1])
	require.NoError(t, os.RemoveAll(c.getDataPath(nodeNames[1])))
	c.startProcesses(nodeNames[1])
	c.waitUntilReady(nodeNames[1])

	// The blocks of consensus go with the old snapshots, and each erasure takes a snapshot.
	const maxFurtherErasureCount = 200
	erasureCount, start := 0, time.Now()
	for ; len(c.listFilesWithSecrets()) > 0; erasureCount++ {
		require.Less(t, erasureCount, maxFurtherErasureCount, "%v", c.listFilesWithSecrets())
		c.eraseHistory(c.claims[erasureCount].ID)
		time.Sleep(300 * time.Millisecond) // The archiver replaces its snapshots every 10 s.
	}
	t.Logf("no file had the text after %d further erasures and %v", erasureCount, time.Since(start))
	c.waitForMetric("quorate_archive_incomplete 0", nodeNames...)
	c.waitForMetric("quorate_pending_erasures 0", nodeNames...)
	c.waitForMetric("quorate_shard_rebuild_progress 1", nodeNames...)
	require.Empty(t, c.listFilesWithSecrets())
	for _, name := range nodeNames {
		shardCount, otherReplyCount := c.countRationaleShards(name, &audit)
		require.Zero(t, shardCount, name)
		require.True(t, otherReplyCount > 0 || bucketDirectories != nil, "the erased replies must have shared a segment")
	}
	for _, directory := range bucketDirectories {
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			_, stderr, exitCode := runProcess(t, "archive", "verify", "--archive", "file://"+directory, "--cluster", c.getPath("cluster.json"))
			assert.Zero(attempt, exitCode, stderr)
		}, 2*time.Minute, time.Second)
	}

	var after client.History
	c.requestJSON("/v1/claims/"+erasedID+"/history", "", &after)
	require.Equal(t, []any{before.Results[0].Certificate.Record, before.Sequence, verify.NoteErased, erasedID},
		[]any{after.Results[0].Certificate.Record, after.Sequence, after.Resolutions[0].NoteAbsence, after.Erasure.Record.Admin.Command.ClaimID})
	var repeated verify.Event
	c.requestJSON("/v1/claims/"+overturn.ID+"/resolution", resolutionRequest, &repeated)
	require.Equal(t, []any{resolution.Certificate.Record, verify.NoteErased}, []any{repeated.Certificate.Record, repeated.NoteAbsence})
	var resubmitted verify.Result
	c.requestJSON("/v1/claims", string(c.claims[200].Encode()), &resubmitted)
	require.Equal(t, before.Results[0].Certificate.Record, resubmitted.Certificate.Record)
	require.Empty(t, c.listFilesWithSecrets(), "a repeated request must not enter a block")
	_, body := c.sendRequest("/v1/claims/"+erasedID+"/history", "")
	requireProcessSuccess(t, "verify", writeTemporaryFile(t, body), "--cluster", c.getPath("cluster.json"))
	c.killProcess(nodeNames[2])
	for _, other := range slices.Concat(c.claims[erasureCount:200], c.claims[201:]) {
		var bundle verify.AuditBundle
		c.requestJSON("/v1/claims/"+other.ID+"/audit", "", &bundle)
		require.Empty(t, bundle.ListMissingRationales(), other.ID)
	}
}
