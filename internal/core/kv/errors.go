package kv

import "errors"

// ErrUnreadableValue marks a read that failed because the bytes of one value are corrupt. Unlike any other
// error, it leaves the store usable, and a Put of the key repairs it.
var ErrUnreadableValue = errors.New("a value is unreadable")
