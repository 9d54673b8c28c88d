// Package batches authenticates the submission batches of clients, and passes each submission to package admission or resolution.
package batches
