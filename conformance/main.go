// Command conformance records the traffic between a client and Quorate gateways, and checks the
// recording against the documented promises. It shares no code with the product.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

func main() {
	commands := map[string]func([]string) error{"record": runRecord, "check": runCheck, "replay": runReplay, "model": runModel, "run": runDriver}
	err := errors.New("usage: conformance record|check|replay|model|run [flags]")
	if len(os.Args) > 1 && commands[os.Args[1]] != nil {
		err = commands[os.Args[1]](os.Args[2:])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runRecord(arguments []string) error {
	flags := flag.NewFlagSet("record", flag.ExitOnError)
	gateways := flags.String("gateways", "", "comma-separated gateway `URLs` (required)")
	tokenPath := flags.String("token-file", "", "`file` with the gateways' bearer token (required)")
	outputPath := flags.String("output", "", "recording `file` to create (required)")
	rate := flags.Float64("rate", 11.1, "submission arrivals per second; each arrival also sends one read")
	duration := flags.Duration("duration", time.Minute, "duration of the load")
	drainTimeout := flags.Duration("drain-timeout", time.Minute, "time limit for outstanding requests, and again for the final reads")
	hasFacts := flags.Bool("facts", false, "send the fact currency, which the policy must declare")
	secondTokenPath := flags.String("second-token-file", "", "`file` with a token that will be revoked during the load")
	burstCount := flags.Int("burst", 0, "number of further claims that arrive together at each -burst-offset")
	var burstOffsets []time.Duration
	flags.Func("burst-offset", "`time` of a burst, from the start of the load; repeatable in ascending order", func(value string) error {
		offset, err := time.ParseDuration(value)
		burstOffsets = append(burstOffsets, offset)
		return err
	})
	seed := flags.Uint64("seed", 1, "seed of the workload")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	if *gateways == "" || *rate <= 0 || *duration <= 0 {
		return errors.New("-gateways is required, and -rate and -duration must be positive")
	}
	token, err := os.ReadFile(*tokenPath)
	if err != nil {
		return fmt.Errorf("-token-file: %w", err)
	}
	var secondToken []byte
	if *secondTokenPath != "" {
		if secondToken, err = os.ReadFile(*secondTokenPath); err != nil {
			return fmt.Errorf("-second-token-file: %w", err)
		}
	}
	output, err := os.OpenFile(*outputPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("-output: %w", err)
	}
	operations := make(chan *operation, 1<<16)
	w := newWorkload(newGatewayClient(strings.Split(*gateways, ","), operations), *seed)
	w.hasFacts, w.client.token = *hasFacts, strings.TrimSpace(string(token))
	w.burstCount, w.burstOffsets, w.client.secondToken = *burstCount, burstOffsets, strings.TrimSpace(string(secondToken))
	go func() {
		defer close(operations)
		w.runLoad(*rate, *duration, *drainTimeout)
	}()
	return errors.Join(writeRecording(output, operations), output.Close())
}

// parseInterval parses START-END in Unix seconds.
func parseInterval(value string) (interval, error) {
	startText, endText, _ := strings.Cut(value, "-")
	start, startErr := time.ParseDuration(startText + "s")
	end, endErr := time.ParseDuration(endText + "s")
	return interval{start, end}, errors.Join(startErr, endErr)
}

func newIntervalAppender(intervals *[]interval) func(string) error {
	return func(value string) error {
		parsed, err := parseInterval(value)
		*intervals = append(*intervals, parsed)
		return err
	}
}

// newIndexedIntervalAppender returns a parser of INDEX:START-END.
func newIndexedIntervalAppender(intervals map[int][]interval) func(string) error {
	return func(value string) error {
		indexText, period, _ := strings.Cut(value, ":")
		index, indexErr := strconv.Atoi(indexText)
		parsed, err := parseInterval(period)
		intervals[index] = append(intervals[index], parsed)
		return errors.Join(indexErr, err)
	}
}

func runCheck(arguments []string) error {
	c, operations, err := loadRecording(arguments)
	if err != nil {
		return err
	}
	return c.checkOperations(operations).writeText(os.Stdout)
}

// loadRecording takes the flags of `check`, and returns operations on which verifyResponse has been called.
func loadRecording(arguments []string) (*checker, []*operation, error) {
	options := checkOptions{gatewayOutages: map[int][]interval{}, replicaOutages: map[int][]interval{}}
	flags := flag.NewFlagSet("check", flag.ExitOnError)
	clusterPath := flags.String("cluster", "", "cluster.json `file` (required)")
	recordingPath := flags.String("recording", "", "recording `file` (required)")
	upgradeSeconds := flags.Int64("upgrade-time", 0, "Unix `time` until which the gateways ran the release of format 1")
	flags.IntVar(&options.committee, "committee", 0, "`index` of the committee to check")
	flags.Func("accepted-loss", "`START-END` in Unix seconds, from before the restored backups until after accept-loss", func(value string) (err error) {
		options.acceptedLoss, err = parseInterval(value)
		return err
	})
	flags.Func("byzantine", "comma-separated `indexes` of the Byzantine replicas", func(value string) error {
		for field := range strings.SplitSeq(value, ",") {
			replica, err := strconv.Atoi(field)
			if err != nil {
				return err
			}
			options.byzantineReplicas = append(options.byzantineReplicas, replica)
		}
		return nil
	})
	flags.Func("policy", "policy `file` of each set-policy command, repeated in order", func(path string) error {
		text, err := os.ReadFile(path)
		options.laterPolicies = append(options.laterPolicies, text)
		return err
	})
	flags.Func("revocation", "`START-END` in Unix seconds of the command that revoked the second token", func(value string) (err error) {
		options.revocation, err = parseInterval(value)
		return err
	})
	flags.Func("outage", "`START-END` in Unix seconds of a period without a connected quorum that has models; repeatable", newIntervalAppender(&options.outages))
	flags.Func("overload", "`START-END` in Unix seconds of a burst, or of a slowdown of every quorum; repeatable", newIntervalAppender(&options.overloads))
	flags.Func("archive-outage", "`START-END` in Unix seconds of a period without a working bucket and archiver; repeatable", newIntervalAppender(&options.archiveOutages))
	flags.Func("gateway-outage", "`INDEX:START-END` in Unix seconds of a period in which that gateway was stopped; repeatable",
		newIndexedIntervalAppender(options.gatewayOutages))
	flags.Func("replica-outage", "`INDEX:START-END` in Unix seconds of a period in which that replica could not vote; repeatable",
		newIndexedIntervalAppender(options.replicaOutages))
	if err := flags.Parse(arguments); err != nil {
		return nil, nil, err
	}
	options.upgradeTime = time.Duration(*upgradeSeconds) * time.Second
	clusterText, err := os.ReadFile(*clusterPath)
	if err == nil {
		err = json.Unmarshal(clusterText, &options.cluster)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("-cluster: %w", err)
	}
	c, err := newChecker(options)
	if err != nil {
		return nil, nil, err
	}
	operations, err := readRecording(*recordingPath, c.verifyResponse)
	if err != nil {
		return nil, nil, fmt.Errorf("-recording: %w", err)
	}
	return c, operations, nil
}
