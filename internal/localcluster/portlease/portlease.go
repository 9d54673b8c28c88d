// Package portlease reserves ranges of loopback ports for temporary clusters.
//
// A port that the kernel picks is free only at that moment: while a node restarts, an outgoing
// connection or another cluster can take it. Leases come from below the ephemeral range instead,
// in blocks. Each block has a guard port outside all blocks. The holder listens on it, which
// excludes other holders across processes and ends by itself when the process exits.
package portlease

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
)

const (
	blockSize  = 8
	blockCount = 680
	// The range ends below 16384, where the ephemeral ports of some systems begin.
	firstGuardPort = 10240
	firstBlockPort = firstGuardPort + blockCount
)

// Lease is a range of consecutive ports that were free when it was acquired.
type Lease struct {
	// FirstPort is the lowest port of the range.
	FirstPort int
	guards    []net.Listener
}

// Acquire reserves portCount consecutive ports until Release.
func Acquire(portCount int) (*Lease, error) {
	requiredBlocks := (portCount + blockSize - 1) / blockSize
	for _, firstBlock := range rand.Perm(max(blockCount-requiredBlocks+1, 0)) {
		lease := &Lease{FirstPort: firstBlockPort + firstBlock*blockSize}
		if lease.lockBlocks(firstBlock, requiredBlocks) && lease.arePortsFree(portCount) {
			return lease, nil
		}
		lease.Release()
	}
	return nil, fmt.Errorf("no %d consecutive ports are free from %d to %d", portCount, firstBlockPort, firstBlockPort+blockCount*blockSize-1)
}

func (l *Lease) lockBlocks(firstBlock, count int) bool {
	for block := firstBlock; block < firstBlock+count; block++ {
		guard, err := net.Listen("tcp", formatAddress(firstGuardPort+block))
		if err != nil {
			return false
		}
		l.guards = append(l.guards, guard)
	}
	return true
}

func (l *Lease) arePortsFree(portCount int) bool {
	for offset := range portCount {
		if CheckAddress(l.GetAddress(offset)) != nil {
			return false
		}
	}
	return true
}

// GetAddress returns the loopback address of the port at offset from FirstPort.
func (l *Lease) GetAddress(offset int) string { return formatAddress(l.FirstPort + offset) }

// Release makes the ports available to other callers.
func (l *Lease) Release() {
	for _, guard := range l.guards {
		guard.Close()
	}
	l.guards = nil
}

// CheckAddress returns the error that listening on address gives, if any.
func CheckAddress(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).SyscallConn()
	if err != nil {
		return err
	}
	// A child that another goroutine forks holds a copy of the socket until its exec, so Close alone
	// can leave the port in use. On Linux, a shutdown ends the listening state of every copy.
	return socket.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RD) })
}

func formatAddress(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }
