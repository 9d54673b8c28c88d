package supervisor

import (
	"errors"
	"fmt"
	"os"

	"github.com/lorvane/quorate/internal/config/deployment"
)

// GetDataDirectory returns the directory that holds the node's state.
func (c *Cluster) GetDataDirectory(node int) string {
	return deployment.GetDataDirectory(c.configs[node].Directory)
}

func (c *Cluster) getBackupDirectory(node int) string { return c.GetDataDirectory(node) + ".backup" }

// WipeNode erases the state of a stopped node. Its key and configuration stay.
func (c *Cluster) WipeNode(node int) error {
	if c.IsRunning(node) {
		return fmt.Errorf("the data of node %d cannot be erased: the node is running", node)
	}
	return os.RemoveAll(c.GetDataDirectory(node))
}

// BackUpNode copies the node's state. A running node is paused during the copy, which makes
// the copy crash-consistent.
func (c *Cluster) BackUpNode(node int) (err error) {
	if child := c.nodes[node]; child.isRunning() && !child.isPaused {
		if err := child.pauseChild(); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, child.resumeChild()) }()
	}
	if err := os.RemoveAll(c.getBackupDirectory(node)); err != nil {
		return err
	}
	return copyDirectory(c.GetDataDirectory(node), c.getBackupDirectory(node))
}

// RestoreNode replaces the state of a stopped node with its last backup.
func (c *Cluster) RestoreNode(node int) error {
	if _, err := os.Stat(c.getBackupDirectory(node)); err != nil {
		return fmt.Errorf("node %d has no backup: %w", node, err)
	}
	if err := c.WipeNode(node); err != nil {
		return err
	}
	return copyDirectory(c.getBackupDirectory(node), c.GetDataDirectory(node))
}

func copyDirectory(source, destination string) error {
	if err := os.Mkdir(destination, 0o700); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}
