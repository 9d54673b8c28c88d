// Package rpc holds the gRPC stubs generated from proto/ by `buf generate`. They are separate from
// the messages in package wire, so that the offline verifier does not link gRPC.
package rpc
