// Package descriptors divides a node's limit of open files, so that no load on one user of descriptors
// makes a write of another fail. The quarter that it does not assign is for peers, clients and logs.
package descriptors

import "syscall"

// maxUsefulLimit also keeps an unlimited value within an int.
const maxUsefulLimit = 1 << 20

// GetModelConnectionLimit returns the most connections that a node may open to its model endpoint.
func GetModelConnectionLimit() int { return getProcessLimit() / 2 }

// GetGatewayConnectionLimit returns the most connections that a gateway accepts. It needs the rest for its files and nodes.
func GetGatewayConnectionLimit() int {
	limit := getProcessLimit()
	return limit - min(limit/4, 2048)
}

// GetDatabaseFileLimit returns the most files that each of a node's two databases may keep open.
func GetDatabaseFileLimit() int { return min(getProcessLimit()/8, 512) }

func getProcessLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only on an invalid argument.
	return int(min(limit.Cur, maxUsefulLimit))
}
