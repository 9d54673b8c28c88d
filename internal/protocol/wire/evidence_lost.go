package wire

// EvidenceLostMessage is the message of a DataLoss status by which a node states that it lacks the evidence of a record, and
// that every bucket lists it as lost. With any other message, a bucket may supply it later.
const EvidenceLostMessage = "the node has no copy, and every bucket of the archive lists the evidence as lost"
