package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

// faultLimit is the f of the 13 voters that the cluster has between two episodes.
const faultLimit = 4

// maxEpisodeDelay bounds the time between two episodes.
const maxEpisodeDelay = 20 * time.Second

// episode is a fault of replicas with its repair. Episodes run one at a time, so each may use the whole fault budget.
type episode struct {
	name string
	// duration is the usual time that injectFault takes.
	duration    time.Duration
	injectFault func(d *driver, random *rand.Rand)
}

var liarsEpisode = episode{"liars", 5 * time.Minute, (*driver).runLiars}

var allEpisodes = []episode{
	liarsEpisode,
	{"resize", 4 * time.Minute, (*driver).resizeCommittee},
	{"kill", time.Minute, (*driver).killReplicas},
	{"pause", time.Minute, (*driver).pauseReplicas},
	{"wipe", 90 * time.Second, func(d *driver, random *rand.Rand) { d.wipeDisks(random, false) }},
	{"restore", 90 * time.Second, func(d *driver, random *rand.Rand) { d.wipeDisks(random, true) }},
	{"old-disk", 90 * time.Second, (*driver).rollBackDisks},
	{"waiver", time.Minute, (*driver).waiveDeadReplicas},
	{"rolling-restart", time.Minute, (*driver).restartEachReplica},
	{"lost-quorum", time.Minute, func(d *driver, random *rand.Rand) {
		d.stopReplicas(random, d.drawVoters(random, 5+random.IntN(4)), nil)
	}},
	{"full-stop", time.Minute, func(d *driver, random *rand.Rand) { d.stopReplicas(random, d.listVoters(), nil) }},
	{"provider-outage", time.Minute, func(d *driver, random *rand.Rand) { d.stopProviders(random, 1) }},
	{"two-provider-outages", time.Minute, func(d *driver, random *rand.Rand) { d.stopProviders(random, 2) }},
	{"provider-errors", time.Minute, (*driver).degradeProvider},
}

// selectEpisodes returns the named episodes. Without names it returns three shuffled rounds of all, with liars only in the
// first, because an adversary must be one of the initial replicas.
func selectEpisodes(names string, random *rand.Rand) (episodes []episode, err error) {
	if names == "" {
		for round := range 3 {
			shuffled := slices.Clone(allEpisodes[min(round, 1):])
			random.Shuffle(len(shuffled), func(a, b int) { shuffled[a], shuffled[b] = shuffled[b], shuffled[a] })
			episodes = append(episodes, shuffled...)
		}
		// The liars come early, so that the other faults also meet their successors.
		episodes = slices.DeleteFunc(episodes, func(e episode) bool { return e.name == liarsEpisode.name })
		return slices.Insert(episodes, random.IntN(4), liarsEpisode), nil
	}
	for name := range strings.SplitSeq(names, ",") {
		index := slices.IndexFunc(allEpisodes, func(e episode) bool { return e.name == name })
		if index < 0 {
			return nil, fmt.Errorf("-episodes has the unknown name %q", name)
		}
		episodes = append(episodes, allEpisodes[index])
	}
	return episodes, nil
}

func (d *driver) injectReplicaFaults(episodes []episode) {
	for position, e := range episodes {
		random := d.newRandom(fmt.Sprint("episode ", position))
		if delay := time.Duration(random.Int64N(int64(maxEpisodeDelay))); d.hasTimeFor(delay + e.duration) {
			time.Sleep(delay)
			d.logEvent("episode %s starts", e.name)
			e.injectFault(d, random)
			d.waitUntilReady(d.listVoters())
			d.logEvent("episode %s has ended", e.name)
		}
	}
}

func (d *driver) listVoters() []*replica {
	return slices.DeleteFunc(slices.Clone(d.replicas), func(r *replica) bool { return !r.isVoter })
}

func (d *driver) drawVoters(random *rand.Rand, count int) []*replica {
	voters := d.listVoters()
	random.Shuffle(len(voters), func(a, b int) { voters[a], voters[b] = voters[b], voters[a] })
	return voters[:count]
}

// drawFaultyVoters returns 1 to 4 voters, and 4 in half of the draws.
func (d *driver) drawFaultyVoters(random *rand.Rand) []*replica {
	return d.drawVoters(random, min(faultLimit, 1+random.IntN(6)))
}

func listIndexes(replicas []*replica) (indexes []int) {
	for _, r := range replicas {
		indexes = append(indexes, r.index)
	}
	return indexes
}

func formatIndexes(replicas []*replica) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(listIndexes(replicas)), "[]"), " ", ",")
}

// declareReplicaOutage declares that replicas could not vote from start until now, and that the others were no quorum if so.
func (d *driver) declareReplicaOutage(start time.Duration, replicas []*replica) {
	d.declareFault("replica-outage", start, listIndexes(replicas)...)
	if len(replicas) > (len(d.listVoters())-1)/3 {
		d.declareFault("outage", start)
	}
}

// stopReplicas kills replicas, calls whileStopped unless it is nil, and starts them again.
func (d *driver) stopReplicas(random *rand.Rand, replicas []*replica, whileStopped func()) {
	d.logEvent("killing replicas %s", formatIndexes(replicas))
	start := d.client.readClock()
	for _, r := range replicas {
		r.stopProgram(syscall.SIGKILL)
	}
	if time.Sleep(drawSeconds(random, 12, 30)); whileStopped != nil {
		whileStopped()
	}
	d.declareReplicaOutage(start, replicas)
	d.logEvent("starting replicas %s", formatIndexes(replicas))
	for _, r := range replicas {
		r.startProgram()
	}
	d.waitUntilReady(replicas)
}

func (d *driver) killReplicas(random *rand.Rand) {
	d.stopReplicas(random, d.drawFaultyVoters(random), nil)
}

func (d *driver) pauseReplicas(random *rand.Rand) {
	replicas, start := d.drawFaultyVoters(random), d.client.readClock()
	d.logEvent("pausing replicas %s", formatIndexes(replicas))
	for _, r := range replicas {
		r.sendSignal(syscall.SIGSTOP)
	}
	time.Sleep(drawSeconds(random, 15, 45))
	d.declareReplicaOutage(start, replicas)
	for _, r := range replicas {
		r.sendSignal(syscall.SIGCONT)
	}
}

// wipeDisks starts replicas with an empty data directory, or with one that `quorate restore` has filled.
func (d *driver) wipeDisks(random *rand.Rand, isRestored bool) {
	replicas := d.drawFaultyVoters(random)
	d.stopReplicas(random, replicas, func() {
		for _, r := range replicas {
			if d.reportError(os.RemoveAll(r.directory + "/data")); isRestored {
				// The bucket can be down.
				d.waitUntil("the restore of "+r.name, 2*time.Minute, func() bool {
					_, err := d.runQuorate("restore", r.directory)
					d.logEvent("the restore of %s has ended with error %v", r.name, err)
					return err == nil
				})
			}
		}
	})
	d.waitForRedundancy(replicas)
}

// rollBackDisks starts replicas with a copy of their data that lacks what they have signed since.
func (d *driver) rollBackDisks(random *rand.Rand) {
	replicas := d.drawFaultyVoters(random)
	for _, r := range replicas {
		r.stopProgram(syscall.SIGKILL)
		d.reportError(exec.Command("cp", "-a", r.directory+"/data", r.directory+"/backup").Run())
		r.startProgram()
	}
	time.Sleep(drawSeconds(random, 20, 30))
	d.stopReplicas(random, replicas, func() {
		for _, r := range replicas {
			d.reportError(errors.Join(os.RemoveAll(r.directory+"/data"), os.Rename(r.directory+"/backup", r.directory+"/data")))
		}
	})
	d.waitForRedundancy(replicas)
}

func (d *driver) waiveDeadReplicas(random *rand.Rand) {
	replicas := d.drawVoters(random, 2+random.IntN(faultLimit-1))
	d.stopReplicas(random, replicas, func() {
		d.requireAdminCommand("add-waiver", "--replica", formatIndexes(replicas))
		time.Sleep(drawSeconds(random, 10, 20))
		// The commits that follow must wait for this replica again.
		d.requireAdminCommand("remove-waiver", "--replica", formatIndexes(replicas[:1]))
		time.Sleep(drawSeconds(random, 5, 10))
	})
	d.requireAdminCommand("remove-waiver", "--replica", formatIndexes(replicas[1:]))
}

func (d *driver) restartEachReplica(random *rand.Rand) {
	for _, r := range d.drawVoters(random, len(d.listVoters())) {
		r.stopProgram(syscall.SIGTERM)
		r.startProgram()
		d.waitUntilReady([]*replica{r})
	}
}

// drawFamilies returns the families of the voters in a random order.
func (d *driver) drawFamilies(random *rand.Rand) (families []string) {
	for _, r := range d.drawVoters(random, len(d.listVoters())) {
		if !slices.Contains(families, r.family) {
			families = append(families, r.family)
		}
	}
	return families
}

func (d *driver) listFamilyVoters(families ...string) []*replica {
	return slices.DeleteFunc(d.listVoters(), func(r *replica) bool { return !slices.Contains(families, r.family) })
}

func (d *driver) stopProviders(random *rand.Rand, count int) {
	families, start := d.drawFamilies(random)[:count], d.client.readClock()
	d.logEvent("killing the providers of families %v", families)
	for _, family := range families {
		d.providers[family].stopProgram(syscall.SIGKILL)
	}
	time.Sleep(drawSeconds(random, 20, 45))
	d.declareReplicaOutage(start, d.listFamilyVoters(families...))
	for _, family := range families {
		d.providers[family].startProgram()
	}
}

// degradeProvider makes one provider fail some calls, refuse some claims, and answer slowly. It garbles its replies on
// some claims, and a second provider does so on half of those.
func (d *driver) degradeProvider(random *rand.Rand) {
	families, duration := d.drawFamilies(random), drawSeconds(random, 30, 45)
	d.logEvent("degrading the providers of families %v", families[:2])
	d.providers[families[1]].restartProgram(d.getProviderArguments(families[1], "-garble", formatTimedValue(duration, 0.05))...)
	d.providers[families[0]].restartProgram(d.getProviderArguments(families[0], "-garble", formatTimedValue(duration, 0.1),
		"-fail", formatTimedValue(duration, 0.3), "-refuse", formatTimedValue(duration, 0.1), "-brownout", formatTimedValue(duration, 3))...)
	time.Sleep(duration)
}

// formatTimedValue returns the flag of a timedValue whose period starts now.
func formatTimedValue(duration time.Duration, value float64) string {
	return fmt.Sprintf("0-%d:%g", time.Now().Add(duration).Unix(), value)
}
