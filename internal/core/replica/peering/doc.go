// Package peering holds what one replica knows of its peers: their connections, their statuses, and the budgets
// that bound the work which each can cause. No single peer's status is trusted.
package peering
