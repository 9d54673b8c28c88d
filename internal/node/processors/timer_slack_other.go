//go:build !linux

package processors

func setCoarseTimers(bool) {}
