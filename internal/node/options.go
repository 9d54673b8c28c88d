package node

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/node/model"
)

// LoadOptions returns the options of a node that calls the endpoint in its model.json. Only a node of
// a simulated cluster may lack that file; Options.Model is then nil, and the caller must set it.
func LoadOptions(config *deployment.NodeConfig) (Options, error) {
	options := Options{Config: config, DataDirectory: deployment.GetDataDirectory(config.Directory), Logger: slog.Default()}
	_, err := os.Lstat(config.GetModelPath())
	switch {
	case !errors.Is(err, fs.ErrNotExist):
		options.Model, err = model.OpenReloadable(config.GetModelPath(), config.Cluster.Simulated)
		return options, err
	case !config.Cluster.Simulated:
		return options, fmt.Errorf("%s is missing, and cluster %s does not accept simulated models", config.GetModelPath(), config.Cluster.ID)
	}
	return options, nil
}
