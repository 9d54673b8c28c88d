// Package resolution executes the answers of people: resolutions, overturns and blind reviews.
//
// A resolution is appended only while its history has no pending attempt, and it changes no decision.
package resolution
