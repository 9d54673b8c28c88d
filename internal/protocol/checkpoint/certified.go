package checkpoint

// Certified is a checkpoint with its quorum-signed note. The zero value means none.
type Certified struct {
	Checkpoint
	Note []byte
}
