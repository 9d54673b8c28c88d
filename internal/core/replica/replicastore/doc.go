// Package replicastore names a replica's rows, and wraps its stores so that the first failure stops all further writes.
package replicastore
