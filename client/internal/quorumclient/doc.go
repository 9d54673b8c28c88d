// Package quorumclient keeps a client's connections to the nodes of each committee, and turns their untrusted
// replies into verified records and agreed answers. It owns the nodes' rankings and health, the verified epochs,
// the trusted checkpoint and the record cache.
//
// Every ProvenRecord is consistent with the trusted checkpoint, which is saved before the record is returned.
// The exported fields of Runtime, Committee and Node do not change after their construction.
package quorumclient
