package supervisor

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
)

// supervisedVariable tells a child that its standard input is a pipe from its supervisor.
const supervisedVariable = "QUORATE_SUPERVISED"

// RunMain is the body of the main function of a program that a supervisor may start. The context of
// run ends at SIGINT or SIGTERM, and an error exits with status 1.
func RunMain(programName string, run func(context.Context) error) {
	exitWithSupervisor()
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// Restoring the default handlers lets a second signal end a shutdown that hangs.
	context.AfterFunc(ctx, stopSignals)
	if err := run(ctx); err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", programName, err)
		os.Exit(1)
	}
}

// exitWithSupervisor makes a supervised process exit when its supervisor does, even after
// SIGKILL: the kernel then closes the pipe on its standard input. A paused child receives SIGHUP
// instead, because its process group is orphaned.
func exitWithSupervisor() {
	if os.Getenv(supervisedVariable) == "" {
		return
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(1)
	}()
}
