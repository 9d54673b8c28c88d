package main

import (
	"errors"
	"flag"
	"strconv"
	"strings"
	"time"
)

// timedValue is a flag of the form START-END:VALUE, with times in Unix seconds.
type timedValue struct {
	period interval
	value  float64
}

func (v *timedValue) parseFlag(text string) error {
	period, value, _ := strings.Cut(text, ":")
	var periodErr, valueErr error
	v.period, periodErr = parseInterval(period)
	v.value, valueErr = strconv.ParseFloat(value, 64)
	return errors.Join(periodErr, valueErr)
}

// getCurrent returns the value during its period, and defaultValue otherwise.
func (v *timedValue) getCurrent(defaultValue float64) float64 {
	if v.period.contains(time.Duration(time.Now().UnixNano())) {
		return v.value
	}
	return defaultValue
}

// providerFaults are the faults of a modelServer.
type providerFaults struct{ slotCount, refusedShare, failedShare, latencyFactor, lieShare, garbledShare timedValue }

func (f *providerFaults) defineFlags(flags *flag.FlagSet) {
	flags.Func("slots", "`START-END:COUNT`: answer 429 beyond this many calls in flight", f.slotCount.parseFlag)
	flags.Func("refuse", "`START-END:SHARE`: answer 429 to every call for this share of the claims", f.refusedShare.parseFlag)
	flags.Func("fail", "`START-END:SHARE`: answer 503 to this share of the calls", f.failedShare.parseFlag)
	flags.Func("lie", "`START-END:SHARE`: at once give the wrong answer that erring families share, for this share of the claims", f.lieShare.parseFlag)
	flags.Func("garble", "`START-END:SHARE`: reply without an answer to every call for this share of the claims", f.garbledShare.parseFlag)
	flags.Func("brownout", "`START-END:FACTOR`: multiply the latency", f.latencyFactor.parseFlag)
}
