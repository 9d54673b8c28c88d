package main

import (
	"syscall"
	"time"
)

// injectGatewayFaults kills, terminates or pauses one gateway at a time.
func (d *driver) injectGatewayFaults() {
	random := d.newRandom("gateways")
	for delay := drawSeconds(random, 20, 80); d.hasTimeFor(delay + 20*time.Second); delay = drawSeconds(random, 20, 80) {
		time.Sleep(delay)
		index, signal := random.IntN(len(d.gateways)), []syscall.Signal{syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM, syscall.SIGSTOP}[random.IntN(4)]
		gateway, start, duration := d.gateways[index], d.client.readClock(), drawSeconds(random, 1, 20)
		d.logEvent("gateway %d is %v", index, signal)
		if signal == syscall.SIGSTOP {
			// A read may take 8 s, and the checker allows 10 s.
			gateway.sendSignal(signal)
			time.Sleep(duration / 15)
			gateway.sendSignal(syscall.SIGCONT)
			continue
		}
		gateway.stopProgram(signal)
		time.Sleep(duration)
		gateway.startProgram()
		d.waitUntil("the start of "+gateway.name, 30*time.Second, func() bool {
			status, _ := fetchText(d.getAddress(gatewayPortOffset+index), "/openapi.json")
			return status != 0
		})
		d.declareFault("gateway-outage", start, index)
	}
}

// injectArchiveFaults makes the archivers or the bucket fail, one fault at a time.
func (d *driver) injectArchiveFaults() {
	faults := []struct {
		description string
		// archiverCount archivers get signal.
		archiverCount int
		signal        syscall.Signal
		bucketFault   bucketFault
		isOutage      bool
	}{
		{description: "one archiver is killed", archiverCount: 1, signal: syscall.SIGKILL},
		{description: "one archiver is paused", archiverCount: 1, signal: syscall.SIGSTOP},
		{description: "both archivers are killed", archiverCount: 2, signal: syscall.SIGKILL, isOutage: true},
		{description: "the bucket answers 503", bucketFault: bucketRefuses, isOutage: true},
		{description: "the bucket holds all requests, and then executes them", bucketFault: bucketStalls, isOutage: true},
		{description: "the bucket loses a third of the requests or responses", bucketFault: bucketDropsMessages, isOutage: true},
	}
	random := d.newRandom("archive")
	for {
		for _, index := range random.Perm(len(faults)) {
			fault, delay, duration := faults[index], drawSeconds(random, 30, 80), drawSeconds(random, 35, 50)
			if !d.hasTimeFor(delay + duration) {
				return
			}
			time.Sleep(delay)
			d.logEvent("%s for %.0f s", fault.description, duration.Seconds())
			start, archivers := d.client.readClock(), random.Perm(len(d.archivers))[:fault.archiverCount]
			d.bucketProxy.fault.Store(fault.bucketFault)
			for _, archiver := range archivers {
				d.archivers[archiver].isStopping.Store(fault.signal == syscall.SIGKILL)
				d.archivers[archiver].sendSignal(fault.signal)
			}
			time.Sleep(duration)
			d.bucketProxy.fault.Store(bucketWorks)
			for _, archiver := range archivers {
				if d.archivers[archiver].sendSignal(syscall.SIGCONT); fault.signal == syscall.SIGKILL {
					d.archivers[archiver].startProgram()
				}
			}
			if fault.isOutage {
				d.declareFault("archive-outage", start)
			}
		}
	}
}

func (d *driver) revokeSecondToken() {
	time.Sleep(d.duration / 2)
	start := d.client.readClock()
	// The command fails during an outage.
	d.waitUntil("the revocation of the second token", 3*time.Minute, func() bool {
		_, err := d.runQuorate("token", "revoke", "second", "--directory", d.getPath("cluster/gateway"))
		d.logEvent("the revocation of the second token has ended with error %v", err)
		return err == nil
	})
	d.declareFault("revocation", start)
}
