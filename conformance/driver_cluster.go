package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"
)

// The ports, relative to -base-port. `quorate init` takes the first 26.
const (
	addedReplicaPortOffset = 30
	providerPortOffset     = 130
	gatewayPortOffset      = 140
	bucketPortOffset       = 145
)

const (
	evictionDelay = "45s"
	// providerNames has one letter for each endpoint: the four initial families, an added one, and that of the liars.
	providerNames  = "abcdex"
	addedFamily    = "e"
	lyingProvider  = "x"
	initialMembers = "aaaabbbcccddd"
)

// replica is a node that the driver runs.
type replica struct {
	*process
	index, metricsPort int
	family, directory  string
	isVoter            bool
}

func (d *driver) getArchivePath() string { return fmt.Sprint("quorate-versioned/seed-", d.seed) }

func (d *driver) getArchiveURL() string {
	return "s3://" + d.getArchivePath() + "?endpoint=http://" + d.getAddress(bucketPortOffset)
}

func (d *driver) getProviderAddress(provider string) string {
	return d.getAddress(providerPortOffset + strings.Index(providerNames, provider))
}

func (d *driver) getProviderArguments(provider string, faultFlags ...string) []string {
	return append([]string{d.selfPath, "model", "-listen", d.getProviderAddress(provider)}, faultFlags...)
}

func (d *driver) createModelSettings(family string) map[string]any {
	return map[string]any{"base_url": "http://" + d.getProviderAddress(family) + "/v1", "model": family, "prompt_version": "v1"}
}

func (d *driver) runQuorate(arguments ...string) ([]byte, error) {
	var standardError bytes.Buffer
	command := exec.Command(d.quoratePath, arguments...)
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("quorate %s: %w: %s", strings.Join(arguments, " "), err, bytes.TrimSpace(standardError.Bytes()))
	}
	return output, err
}

// runAdminCommand runs `quorate admin`, and appends the command and its certified record to the recording.
func (d *driver) runAdminCommand(name string, arguments ...string) *operation {
	d.adminMutex.Lock()
	defer d.adminMutex.Unlock()
	o := &operation{Version: recordingVersion, Kind: kindAdmin, Purpose: name, RawRequest: strings.Join(arguments, " "), Start: d.client.readClock()}
	output, err := d.runQuorate(append([]string{"admin", name, d.getPath("cluster/admin"), "--json"}, arguments...)...)
	if err == nil {
		o.Status, o.Body = http.StatusOK, fmt.Appendf(nil, `{"events":[%s]}`, bytes.ReplaceAll(bytes.TrimSpace(output), []byte("\n"), []byte(",")))
	} else {
		o.Error = err.Error()
	}
	o.End = d.client.readClock()
	d.client.operations <- o
	return o
}

// requireAdminCommand repeats a command until it succeeds, as an operator does after a refusal or an interruption.
func (d *driver) requireAdminCommand(name string, arguments ...string) bool {
	return d.waitUntil("admin "+name, 2*time.Minute, func() bool {
		o := d.runAdminCommand(name, arguments...)
		if d.logEvent("admin %s %s took %.1f s %s", name, o.RawRequest, (o.End - o.Start).Seconds(), o.Error); o.Error != "" {
			time.Sleep(5 * time.Second)
		}
		return o.Error == ""
	})
}

// updateJSONFile atomically sets members of the object in path, or creates the file with them.
func updateJSONFile(path string, members map[string]any) error {
	object := map[string]any{}
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &object)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	maps.Copy(object, members)
	text, err = json.Marshal(object)
	return errors.Join(err, os.WriteFile(path+".new", text, 0o600), os.Rename(path+".new", path))
}

// startCluster starts the models, 13 nodes, two gateways with separate keys, and an archiver for each of those.
func (d *driver) startCluster() error {
	var families []map[string]any
	for provider := range strings.SplitSeq(providerNames, "") {
		d.providers[provider] = d.startProcess("model-"+provider, d.getProviderArguments(provider)...)
		if size := strings.Count(initialMembers, provider); size > 0 {
			families = append(families, map[string]any{"name": provider, "temperatures": []float64{0.2, 0.5, 0.7, 1}[:size], "settings": d.createModelSettings(provider)})
		}
	}
	if err := updateJSONFile(d.getPath("models.json"), map[string]any{"families": families}); err != nil {
		return err
	}
	if _, err := d.runQuorate("init", d.getPath("cluster"), "--models", d.getPath("models.json"), "--base-port", strconv.Itoa(d.basePort), "--archive", d.getArchiveURL()); err != nil {
		return err
	}
	for index, family := range strings.Split(initialMembers, "") {
		d.startReplica(family, d.basePort+len(initialMembers)+index).isVoter = true
	}
	firstGateway, secondGateway := d.getPath("cluster/gateway"), d.getPath("cluster/gateway-1")
	if !d.waitUntilReady(d.replicas) || !d.requireAdminCommand("add-client-key", "second", "--output", secondGateway) {
		return errors.New("the cluster did not start")
	}
	secondToken, addErr := d.runQuorate("token", "add", "second", "--scope", "read", "--directory", firstGateway)
	token, readErr := os.ReadFile(firstGateway + "/token")
	if err := errors.Join(addErr, readErr, os.WriteFile(secondGateway+"/token", token, 0o600), exec.Command("cp", "-a", firstGateway+"/tokens", secondGateway).Run()); err != nil {
		return err
	}
	d.client.token, d.client.secondToken = string(bytes.TrimSpace(token)), string(bytes.TrimSpace(secondToken))
	for index, directory := range []string{firstGateway, secondGateway} {
		address := d.getAddress(gatewayPortOffset + index)
		d.gateways = append(d.gateways, d.startProcess(fmt.Sprint("gateway-", index), d.quoratePath, "gateway", directory, "--listen", address))
		d.archivers = append(d.archivers, d.startProcess(fmt.Sprint("archiver-", index), d.quoratePath, "archiver", directory))
		if !d.waitUntil("the start of a gateway", time.Minute, func() bool { return isReady(address) }) {
			return errors.New("a gateway did not start")
		}
	}
	return nil
}

// startReplica starts the node with the next index.
func (d *driver) startReplica(family string, metricsPort int) *replica {
	name := fmt.Sprint("node-", len(d.replicas))
	r := &replica{index: len(d.replicas), metricsPort: metricsPort, family: family, directory: d.getPath("cluster/" + name)}
	d.reportError(updateJSONFile(r.directory+"/node.json", map[string]any{"eviction_delay": evictionDelay}))
	r.process, d.replicas = d.startProcess(name, d.quoratePath, "node", r.directory), append(d.replicas, r)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.metricsPorts = append(d.metricsPorts, metricsPort)
	return r
}

func (d *driver) waitUntilReady(replicas []*replica) bool {
	for _, r := range replicas {
		if !d.waitUntil("the recovery of "+r.name, 2*time.Minute, func() bool { return isReady(fmt.Sprint("127.0.0.1:", r.metricsPort)) }) {
			return false
		}
	}
	return true
}

// waitForRedundancy waits as the runbook requires before another disk is taken away.
func (d *driver) waitForRedundancy(replicas []*replica) {
	for _, r := range replicas {
		d.waitUntil("the verified redundancy of "+r.name, 3*time.Minute, func() bool {
			metrics := fetchMetrics(r.metricsPort)
			return metrics["quorate_archive_incomplete"] == 0 && metrics["quorate_shard_rebuild_progress"] == 1
		})
	}
	d.logEvent("replicas %s have verified redundancy", formatIndexes(replicas))
}

// fetchText returns the status 0 if the request fails.
func fetchText(address, path string) (status int, text string) {
	response, err := (&http.Client{Timeout: time.Second}).Get("http://" + address + path)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, ""
	}
	return response.StatusCode, string(body)
}

// fetchMetrics returns the series without labels, or none if the node does not answer.
func fetchMetrics(port int) map[string]float64 {
	_, text := fetchText(fmt.Sprint("127.0.0.1:", port), "/metrics")
	metrics := map[string]float64{}
	for line := range strings.Lines(text) {
		name, valueText, _ := strings.Cut(strings.TrimSpace(line), " ")
		if value, err := strconv.ParseFloat(valueText, 64); err == nil {
			metrics[name] = value
		}
	}
	return metrics
}

// recordEvictions records the time before which no running node has the claims, which a client cannot observe.
func (d *driver) recordEvictions() {
	for ; time.Since(d.client.startTime) < d.duration-5*time.Second; time.Sleep(5 * time.Second) {
		o := &operation{Version: recordingVersion, Kind: kindEviction, Start: d.client.readClock(), EvictedTime: never}
		d.mutex.Lock()
		ports := d.metricsPorts
		d.mutex.Unlock()
		for _, port := range ports {
			if seconds, isReported := fetchMetrics(port)["quorate_evicted_time_seconds"]; isReported {
				o.EvictedTime = min(o.EvictedTime, time.Duration(seconds)*time.Second)
			}
		}
		if o.End = d.client.readClock(); o.EvictedTime != never {
			d.client.operations <- o
		}
	}
}
