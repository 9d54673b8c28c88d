//go:build !linux

package launch

func requestHugePages() {}
