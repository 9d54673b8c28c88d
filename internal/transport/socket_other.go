//go:build !linux || race

package transport

import "net"

// wrapSocket keeps the standard calls, from which the race detector learns the order of a write and its read.
func wrapSocket(connection net.Conn) net.Conn { return connection }
