package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

// quietPeriod is the time at the end of the load in which no fault starts.
const quietPeriod = 90 * time.Second

// driver runs a local cluster, and injects faults while the workload records its traffic.
type driver struct {
	directory, quoratePath, byzantinePath, selfPath string
	basePort                                        int
	seed                                            uint64
	duration                                        time.Duration
	bucketProxy                                     *bucketProxy
	client                                          *gatewayClient
	gateways, archivers                             []*process

	// After the setup, only the goroutine of injectReplicaFaults uses these.
	replicas  []*replica
	providers map[string]*process

	// adminMutex orders the admin commands, each of which takes the next sequence number.
	adminMutex sync.Mutex

	mutex          sync.Mutex
	processes      []*process
	metricsPorts   []int
	checkArguments []string
	failures       []error
}

func runDriver(arguments []string) error {
	d := &driver{providers: map[string]*process{}}
	flags := flag.NewFlagSet("run", flag.ExitOnError)
	flags.StringVar(&d.directory, "directory", "", "`directory` to create for the cluster, the logs and the recording (required)")
	flags.StringVar(&d.quoratePath, "quorate", "quorate", "`path` of the quorate binary")
	flags.StringVar(&d.byzantinePath, "byzantine-node", "byzantinenode", "`path` of the binary of internal/sim/byzantinenode")
	flags.IntVar(&d.basePort, "base-port", 26000, "first of 150 loopback `ports`")
	flags.Uint64Var(&d.seed, "seed", 1, "seed of the workload and of the faults")
	flags.DurationVar(&d.duration, "duration", 30*time.Minute, "duration of the load")
	rate := flags.Float64("rate", 11.1, "submission arrivals per second")
	episodeNames := flags.String("episodes", "", "comma-separated `names` of the replica faults to inject in order (default: all, shuffled by -seed)")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	s3Endpoint := os.Getenv("QUORATE_TEST_S3_ENDPOINT")
	if d.directory == "" || s3Endpoint == "" || *rate <= 0 || d.duration <= quietPeriod {
		return fmt.Errorf("-directory and QUORATE_TEST_S3_ENDPOINT are required, -rate must be positive, and -duration must exceed %v", quietPeriod)
	}
	episodes, err := selectEpisodes(*episodeNames, d.newRandom("episodes"))
	if err != nil {
		return err
	}
	if d.selfPath, err = os.Executable(); err != nil {
		return err
	}
	if err := errors.Join(os.Mkdir(d.directory, 0o700), os.Mkdir(d.getPath("logs"), 0o700)); err != nil {
		return err
	}
	if d.bucketProxy, err = startBucketProxy(d.getAddress(bucketPortOffset), s3Endpoint, d.newRandom("bucket")); err != nil {
		return err
	}
	defer d.stopProcesses()
	interruption, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	result := make(chan error, 1)
	go func() { result <- d.recordAndCheck(*rate, episodes, s3Endpoint) }()
	select {
	case err := <-result:
		return err
	case <-interruption.Done():
		return errors.New("the run was interrupted")
	}
}

func (d *driver) recordAndCheck(rate float64, episodes []episode, s3Endpoint string) error {
	output, err := os.Create(d.getPath("recording.jsonl.gz"))
	if err != nil {
		return err
	}
	operations, writeResult := make(chan *operation, 1<<16), make(chan error, 1)
	go func() { writeResult <- errors.Join(writeRecording(output, operations), output.Close()) }()
	d.client = newGatewayClient([]string{"http://" + d.getAddress(gatewayPortOffset), "http://" + d.getAddress(gatewayPortOffset+1)}, operations)
	if err := d.startCluster(); err != nil {
		return err
	}
	d.client.startTime = time.Now()
	d.logEvent("the load starts with seed %d", d.seed)
	w := newWorkload(d.client, d.seed)
	w.bucket, w.runAdminCommand = &bucketReader{s3Endpoint + "/" + d.getArchivePath() + "/", d.client}, d.runAdminCommand
	var injectors sync.WaitGroup
	injectors.Go(func() { d.injectReplicaFaults(episodes) })
	injectors.Go(d.injectGatewayFaults)
	injectors.Go(d.injectArchiveFaults)
	injectors.Go(d.revokeSecondToken)
	injectors.Go(d.recordEvictions)
	w.waitForFaults = injectors.Wait
	w.runLoad(rate, d.duration, time.Minute)
	close(operations)
	if err := <-writeResult; err != nil {
		return err
	}
	checkArguments := append([]string{"-cluster", d.getPath("cluster/cluster.json"), "-recording", output.Name()}, d.checkArguments...)
	d.reportError(os.WriteFile(d.getPath("check-arguments"), []byte(strings.Join(checkArguments, "\n")+"\n"), 0o600))
	checkResult := make(chan error, 1)
	go func() { checkResult <- runCheck(checkArguments) }()
	verification, err := d.runQuorate("archive", "verify", "--archive", d.getArchiveURL(), "--cluster", d.getPath("cluster/cluster.json"))
	d.logEvent("archive verify: %s", bytes.TrimSpace(verification))
	d.reportError(err)
	d.reportError(d.checkLossOfAllDisks())
	d.stopProcesses()
	return errors.Join(append(d.failures, <-checkResult)...)
}

func (d *driver) stopProcesses() {
	d.mutex.Lock()
	processes := d.processes
	d.mutex.Unlock()
	for _, p := range processes {
		p.stopProgram(syscall.SIGKILL)
	}
}

func (d *driver) newRandom(purpose string) *rand.Rand { return newKeyedRandom(d.seed, purpose) }

func (d *driver) getPath(name string) string { return filepath.Join(d.directory, name) }

func (d *driver) getAddress(portOffset int) string {
	return fmt.Sprint("127.0.0.1:", d.basePort+portOffset)
}

// hasTimeFor reports whether a fault of this duration would end before the quiet period.
func (d *driver) hasTimeFor(duration time.Duration) bool {
	return time.Since(d.client.startTime)+duration <= d.duration-quietPeriod
}

func (d *driver) logEvent(format string, arguments ...any) {
	now := time.Now()
	fmt.Printf("%s %d %s\n", now.UTC().Format(time.TimeOnly), now.Unix(), fmt.Sprintf(format, arguments...))
}

// reportFailure fails the run for a cause that the recording does not show.
func (d *driver) reportFailure(format string, arguments ...any) {
	d.logEvent("FAILURE: "+format, arguments...)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.failures = append(d.failures, fmt.Errorf(format, arguments...))
}

func (d *driver) reportError(err error) {
	if err != nil {
		d.reportFailure("%v", err)
	}
}

func (d *driver) addCheckArgument(name, value string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.checkArguments = append(d.checkArguments, "-"+name+"="+value)
}

// declareFault passes the period from start until now to the checker, once for each of indexes if there are any.
func (d *driver) declareFault(flagName string, start time.Duration, indexes ...int) {
	period := fmt.Sprintf("%.3f-%.3f", start.Seconds(), d.client.readClock().Seconds())
	if len(indexes) == 0 {
		d.addCheckArgument(flagName, period)
	}
	for _, index := range indexes {
		d.addCheckArgument(flagName, fmt.Sprint(index, ":", period))
	}
}

// waitUntil reports a failure unless isSatisfied returns true within timeout.
func (d *driver) waitUntil(description string, timeout time.Duration, isSatisfied func() bool) bool {
	for deadline := time.Now().Add(timeout); !isSatisfied(); time.Sleep(250 * time.Millisecond) {
		if time.Now().After(deadline) {
			d.reportFailure("%s took over %v", description, timeout)
			return false
		}
	}
	return true
}

func isReady(address string) bool {
	status, _ := fetchText(address, "/readyz")
	return status == http.StatusOK
}

// drawSeconds returns a duration of minSeconds to maxSeconds.
func drawSeconds(random *rand.Rand, minSeconds, maxSeconds int) time.Duration {
	return time.Duration(1000*minSeconds+random.IntN(1000*(maxSeconds-minSeconds))) * time.Millisecond
}
