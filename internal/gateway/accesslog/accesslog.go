// Package accesslog records who reads narratives. The process's own log cannot, because it drops lines rather than block.
package accesslog

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
)

// FileName is the log's name in a gateway's directory.
const FileName = "access.log"

// Entry is one line of the log: a response with the narratives of ClaimIDs.
type Entry struct {
	Time     time.Time `json:"time"`
	Reader   string    `json:"reader"`
	Address  string    `json:"address"`
	Route    string    `json:"route"`
	ClaimIDs []string  `json:"claim_ids"`
}

// AppendEntry returns once entry is on disk. It opens the file for each entry, so renaming the file rotates the log.
func AppendEntry(gatewayDirectory string, entry Entry) error {
	line, err := json.Marshal(entry)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(gatewayDirectory, FileName), os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := appendLine(file, line); err != nil {
		return err
	}
	directory, err := os.Open(gatewayDirectory)
	if err != nil {
		return err
	}
	defer directory.Close()
	return errors.Join(file.Sync(), directory.Sync())
}

// appendMutex keeps appendLine from taking another call's write in progress for an incomplete line.
var appendMutex sync.Mutex

// appendLine first ends an incomplete line, which a full disk or a power loss can leave.
func appendLine(file *os.File, line []byte) error {
	appendMutex.Lock()
	defer appendMutex.Unlock()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if lastByte := []byte{0}; info.Size() > 0 {
		if _, err := file.ReadAt(lastByte, info.Size()-1); err != nil {
			return err
		} else if lastByte[0] != '\n' {
			line = append([]byte{'\n'}, line...)
		}
	}
	_, err = file.Write(append(line, '\n'))
	return err
}
