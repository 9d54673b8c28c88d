// Package epochstore persists a replica's chain of certified epochs, which determines the keys that the replica accepts.
// It also builds the checkpoint of the executed log, and the certificate of each epoch record.
package epochstore
