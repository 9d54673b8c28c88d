// Command leaseports reserves consecutive loopback ports for a script. It prints the first port, and holds the
// lease until its standard input is closed.
package main

import (
	"flag"
	"fmt"
	"io"
	"log"
	"os"

	"github.com/lorvane/quorate/internal/localcluster/portlease"
)

func main() {
	portCount := flag.Int("count", 1, "number of consecutive ports")
	flag.Parse()
	lease, err := portlease.Acquire(*portCount)
	if err != nil {
		log.Fatal(err)
	}
	defer lease.Release()
	fmt.Println(lease.FirstPort)
	_, _ = io.Copy(io.Discard, os.Stdin)
}
