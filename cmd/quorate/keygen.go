package main

import (
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/config/deployment"
)

func newKeygenCommand() *cobra.Command {
	var role string
	command := &cobra.Command{
		Use:   "keygen DIR",
		Short: "Create the key of a node, a gateway or an admin on its own machine",
		Long: `Create DIR with a private key, and print the path of its public half. Give that file to whoever
runs quorate init or quorate admin, and copy the files that they produce for this role into DIR.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := deployment.GenerateRoleKey(arguments[0], role); err != nil {
				return err
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), filepath.Join(arguments[0], deployment.PublicKeyFileName))
			return err
		},
	}
	command.Flags().StringVar(&role, "role", "node", "node, gateway or admin")
	return command
}

func addPublicKeyFlag(command *cobra.Command, key *ed25519.PublicKey, name, usage string) {
	command.Flags().Func(name, usage, func(path string) (err error) {
		*key, err = deployment.ReadPublicKey(path)
		return err
	})
}

func addPublicKeyListFlag(command *cobra.Command, keys *[]ed25519.PublicKey, name, usage string) {
	command.Flags().Func(name, usage, func(paths string) error {
		for path := range strings.SplitSeq(paths, ",") {
			key, err := deployment.ReadPublicKey(path)
			if err != nil {
				return err
			}
			*keys = append(*keys, key)
		}
		return nil
	})
}
