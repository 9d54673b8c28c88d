package deployment

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// CheckServiceUser must precede a command that writes the state of a node or gateway directory. The service could not
// read the files of another user, unless it runs as root. Its user is the owner of its saved checkpoint, or else of directory.
func CheckServiceUser(directory string) error {
	paths, _ := listTrustedCheckpointFiles(GetTrustedCheckpointDirectory(directory, 0)) // directory remains as the evidence.
	var (
		info os.FileInfo
		err  error
	)
	for _, path := range append(paths, filepath.Join(directory, NodeTrustedCheckpointFileName), directory) {
		if info, err = os.Stat(path); err == nil {
			break
		}
	}
	if err != nil {
		return err
	}
	if ownerID := int(info.Sys().(*syscall.Stat_t).Uid); ownerID != 0 && ownerID != getEffectiveUserID() {
		return fmt.Errorf("%s belongs to user %d, whose service could not read the files of user %d; repeat the command with sudo -u '#%[2]d'",
			directory, ownerID, getEffectiveUserID())
	}
	return nil
}
