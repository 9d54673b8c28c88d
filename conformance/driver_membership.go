package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"syscall"
	"time"
)

// runLiars makes one initial replica of each family lie, waives their dissent, and replaces them.
// Their model gives them one wrong answer, and their nodes attack the protocol.
func (d *driver) runLiars(random *rand.Rand) {
	var liars []*replica
	for _, r := range d.drawVoters(random, len(d.listVoters())) {
		if r.index < len(initialMembers) && !hasFamily(liars, r.family) {
			liars = append(liars, r)
		}
	}
	d.addCheckArgument("byzantine", formatIndexes(liars))
	d.setLieShare(0.2)
	for _, r := range liars {
		d.reportError(updateJSONFile(r.directory+"/model.json", map[string]any{"base_url": "http://" + d.getProviderAddress(lyingProvider) + "/v1"}))
	}
	d.setBehaviors(liars, "forge", "forge", "withhold", "withhold")
	time.Sleep(drawSeconds(random, 40, 50))
	d.setLieShare(1)
	time.Sleep(drawSeconds(random, 30, 40))
	d.requireAdminCommand("add-waiver", "--dissent", "--replica", formatIndexes(liars))
	time.Sleep(drawSeconds(random, 20, 30))
	d.setLieShare(0.2)
	d.requireAdminCommand("remove-waiver", "--replica", formatIndexes(liars[:2]))
	d.setBehaviors(liars, "equivocate", []string{"stall", "disrupt"}[random.IntN(2)], "invalid", []string{"mute", "late"}[random.IntN(2)])
	time.Sleep(drawSeconds(random, 40, 50))
	var families []string
	for _, r := range liars {
		families = append(families, r.family)
	}
	successors := d.addLearners(families...)
	d.changeVoters(successors, liars)
	time.Sleep(drawSeconds(random, 5, 15))
	d.requireAdminCommand("remove-waiver", "--replica", formatIndexes(liars[2:]))
}

func hasFamily(replicas []*replica, family string) bool {
	for _, r := range replicas {
		if r.family == family {
			return true
		}
	}
	return false
}

func (d *driver) setLieShare(share float64) {
	d.logEvent("the liars' model lies on a share of %g of the claims", share)
	d.providers[lyingProvider].restartProgram(d.getProviderArguments(lyingProvider, "-lie", formatTimedValue(d.duration, share))...)
}

// setBehaviors restarts each of liars as an adversary with its element of behaviors.
func (d *driver) setBehaviors(liars []*replica, behaviors ...string) {
	d.logEvent("replicas %s have the behaviors %v", formatIndexes(liars), behaviors)
	scenario, path := fmt.Sprintf("name: liars\nseed: %d\nadversaries:\n", d.seed), d.getPath("liars.yaml")
	for position, r := range liars {
		scenario += fmt.Sprintf("  - {replicas: [%d], behavior: %s}\n", r.index, behaviors[position])
	}
	d.reportError(os.WriteFile(path, []byte(scenario), 0o600))
	for _, r := range liars {
		r.restartProgram(d.byzantinePath, r.directory, path)
	}
}

// resizeCommittee adds a family of three, kills five of the 16 voters, and removes the family.
func (d *driver) resizeCommittee(random *rand.Rand) {
	added := d.addLearners(addedFamily, addedFamily, addedFamily)
	if d.changeVoters(added, nil) {
		d.stopReplicas(random, d.drawVoters(random, faultLimit+1), nil)
		d.waitForRedundancy(d.listVoters())
		d.changeVoters(nil, added)
	}
}

func (d *driver) addLearners(families ...string) (learners []*replica) {
	for _, family := range families {
		name, modelPath := fmt.Sprint("node-", len(d.replicas)), d.getPath("added-model.json")
		portOffset := addedReplicaPortOffset + 2*(len(d.replicas)-len(initialMembers))
		settings, temperature := d.createModelSettings(family), float64(len(d.replicas))/64
		settings["version"], settings["temperature"] = 1, temperature
		d.reportError(updateJSONFile(modelPath, settings))
		if d.requireAdminCommand("add-replica", "--family", family, "--model", modelPath, "--temperature", strconv.FormatFloat(temperature, 'f', -1, 64),
			"--address", d.getAddress(portOffset), "--metrics-address", d.getAddress(portOffset+1), "--output", d.getPath("cluster/"+name)) {
			learners = append(learners, d.startReplica(family, d.basePort+portOffset+1))
		}
	}
	d.waitUntilReady(learners)
	return learners
}

// changeVoters promotes and removes replicas in one epoch, and stops the removed ones.
func (d *driver) changeVoters(promoted, removed []*replica) bool {
	var arguments []string
	if len(promoted) > 0 {
		arguments = append(arguments, "--promote", formatIndexes(promoted))
	}
	if len(removed) > 0 {
		arguments = append(arguments, "--remove", formatIndexes(removed))
	}
	if !d.requireAdminCommand("change-membership", arguments...) {
		return false
	}
	for _, r := range promoted {
		r.isVoter = true
	}
	for _, r := range removed {
		r.isVoter = false
		r.stopProgram(syscall.SIGKILL)
	}
	d.waitForRedundancy(d.listVoters())
	return true
}
