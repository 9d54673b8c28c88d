// Package deployment creates and loads the directories that `quorate init` writes. Each
// subdirectory holds a copy of cluster.json and only its own secrets, so it can be moved to
// the machine that uses it.
package deployment

import (
	"fmt"
	"path/filepath"
)

// Names of the files in a deployment.
const (
	ClusterFileName = "cluster.json"
	NodeFileName    = "node.json"
	ModelFileName   = "model.json"
	TokenFileName   = "token"

	nodeKeyFileName   = "node.key"
	clientKeyFileName = "client.key"
	adminKeyFileName  = "admin.key"
)

// GetClusterPath returns the path of cluster.json in a deployment or one of its subdirectories.
func GetClusterPath(directory string) string { return filepath.Join(directory, ClusterFileName) }

// GetNodeDirectory returns the directory of a node. Nodes are numbered across committees.
func GetNodeDirectory(directory string, nodeIndex int) string {
	return filepath.Join(directory, fmt.Sprintf("node-%d", nodeIndex))
}

// GetDataDirectory returns the default location of the state of the node in nodeDirectory.
func GetDataDirectory(nodeDirectory string) string { return filepath.Join(nodeDirectory, "data") }

// GetGatewayDirectory returns the directory of the deployment's first gateway.
func GetGatewayDirectory(directory string) string { return filepath.Join(directory, "gateway") }

// GetAdminDirectory returns the directory that holds the admin key.
func GetAdminDirectory(directory string) string { return filepath.Join(directory, "admin") }
