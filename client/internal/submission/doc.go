// Package submission batches, signs and delivers claims and resolutions to one committee, and counts the receipts
// that prove their admission or refusal. The submissions of one history are admitted in the order of their calls.
package submission
