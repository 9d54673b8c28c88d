package admin

import (
	"context"
	"slices"

	"github.com/lorvane/quorate/internal/protocol/keyroles"
	"github.com/lorvane/quorate/record"
)

// checkKeyRoles refuses a command that gives a key a second role. It must not have taken effect in status. The ledger
// has the same check from rules version 5, but does not know the changes on other committees.
func (s *Session) checkKeyRoles(ctx context.Context, command record.AdminCommand, status record.Status) (err error) {
	if _, keys := keyroles.ListAssignedKeys(&command); len(keys) == 0 {
		return nil
	}
	statuses := []record.Status{status}
	// A replacement repairs one committee, so it must not depend on another.
	if command.Action != record.ActionReplaceReplica {
		if statuses, err = s.readStatuses(ctx); err != nil {
			return err
		}
	}
	table := keyroles.NewTable(s.config.Cluster)
	for _, status := range statuses {
		memberships, err := s.client.ListMemberships(ctx, status.Committee, status.Epoch)
		if err != nil {
			return err
		}
		for _, membership := range memberships {
			table.AddReplicas(membership.Replicas)
			table.AddKeys(keyroles.Admin, membership.Admins.Keys...)
		}
		for _, key := range slices.Concat(status.ClientKeys, status.RevokedClientKeys) {
			table.AddKeys(keyroles.Client, key.PublicKey)
		}
	}
	return table.CheckCommand(&command)
}
