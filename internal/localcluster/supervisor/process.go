// Package supervisor runs the nodes and the gateway of a deployment as child processes.
package supervisor

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"
)

const shutdownTimeout = 10 * time.Second

// process is one run of a child.
type process struct {
	name    string
	logPath string
	command *exec.Cmd
	// exited is closed once the child has been reaped.
	exited         chan struct{}
	isExitExpected atomic.Bool
	isPaused       bool
}

// startProcess appends the child's output to logPath, or to standard error if logPath is empty.
// It calls reportExit if the child exits without a call of kill or stop.
func startProcess(name, logPath string, command *exec.Cmd, reportExit func(error)) (*process, error) {
	output := os.Stderr
	if logPath != "" {
		var err error
		if output, err = os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
			return nil, err
		}
		defer output.Close()
	}
	command.Stdout, command.Stderr = output, output
	command.Env = append(command.Environ(), supervisedVariable+"=1")
	// A separate process group keeps the terminal's SIGINT from racing an orderly shutdown.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if _, err := command.StdinPipe(); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	child := &process{name: name, logPath: logPath, command: command, exited: make(chan struct{})}
	go func() {
		_ = command.Wait()
		isExpected := child.isExitExpected.Load()
		close(child.exited)
		if !isExpected {
			reportExit(child.describeExit())
		}
	}()
	return child, nil
}

func (p *process) isRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// describeExit names the exit status and the log line that gives the cause.
func (p *process) describeExit() error {
	log, _ := os.ReadFile(p.logPath)
	var cause []byte
	for line := range bytes.Lines(log) {
		for _, prefix := range []string{"quorate: ", "panic: ", "fatal error: "} {
			if bytes.HasPrefix(line, []byte(prefix)) {
				cause = append([]byte(": "), bytes.TrimSpace(line)...)
			}
		}
	}
	return fmt.Errorf("%s exited (%s)%s", p.name, p.command.ProcessState, cause)
}

func (p *process) killChild() {
	if p.isRunning() {
		p.isExitExpected.Store(true)
		_ = p.command.Process.Kill()
		<-p.exited
	}
}

// stopChild requests a graceful shutdown and kills the child after shutdownTimeout.
func (p *process) stopChild() {
	if !p.isRunning() {
		return
	}
	p.isExitExpected.Store(true)
	_ = p.command.Process.Signal(syscall.SIGTERM)
	_ = p.resumeChild()
	select {
	case <-p.exited:
	case <-time.After(shutdownTimeout):
		p.killChild()
	}
}

// pauseChild returns once every thread of the child has stopped.
func (p *process) pauseChild() error {
	if p.isPaused {
		return nil
	}
	if err := p.command.Process.Signal(syscall.SIGSTOP); err != nil {
		return fmt.Errorf("pause %s: %w", p.name, err)
	}
	p.isPaused = true
	_, err := syscall.Wait4(p.command.Process.Pid, nil, syscall.WUNTRACED, nil)
	return err
}

func (p *process) resumeChild() error {
	p.isPaused = false
	return p.command.Process.Signal(syscall.SIGCONT)
}
