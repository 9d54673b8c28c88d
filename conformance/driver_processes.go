package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
)

// process is a program that the driver can stop and start again. One goroutine at a time may use it.
type process struct {
	driver    *driver
	name      string
	arguments []string
	// The other fields describe the latest start.
	command    *exec.Cmd
	isStopping *atomic.Bool
	exited     chan struct{}
}

func (d *driver) startProcess(name string, arguments ...string) *process {
	p := &process{driver: d, name: name, arguments: arguments}
	d.mutex.Lock()
	d.processes = append(d.processes, p)
	d.mutex.Unlock()
	p.startProgram()
	return p
}

// startProgram reports a failure if the program cannot start, or exits before stopProgram.
func (p *process) startProgram() {
	command, isStopping, exited := exec.Command(p.arguments[0], p.arguments[1:]...), new(atomic.Bool), make(chan struct{})
	p.command, p.isStopping, p.exited = command, isStopping, exited
	logFile, err := os.OpenFile(filepath.Join(p.driver.directory, "logs", p.name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err == nil {
		command.Stdout, command.Stderr, command.Env = logFile, logFile, append(os.Environ(), "GOMAXPROCS=2")
		err = errors.Join(command.Start(), logFile.Close())
	}
	go func() {
		defer close(exited)
		if err == nil {
			err = command.Wait()
		}
		if !isStopping.Load() {
			p.driver.reportFailure("%s has exited without a signal from the driver: %v", p.name, err)
		}
	}()
}

func (p *process) sendSignal(signal syscall.Signal) {
	if p.command.Process != nil {
		_ = p.command.Process.Signal(signal) // startProgram reports a process that has exited.
	}
}

func (p *process) stopProgram(signal syscall.Signal) {
	p.isStopping.Store(true)
	p.sendSignal(signal)
	<-p.exited
}

func (p *process) restartProgram(arguments ...string) {
	p.stopProgram(syscall.SIGKILL)
	p.arguments = arguments
	p.startProgram()
}
