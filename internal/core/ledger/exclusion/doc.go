// Package exclusion excludes a replica that has provably misbehaved, and only with evidence that an offline verifier accepts.
package exclusion
