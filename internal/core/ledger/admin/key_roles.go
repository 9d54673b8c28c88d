package admin

import (
	"slices"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/keyroles"
	"github.com/lorvane/quorate/record"
)

// checkKeyRoles returns a rejection if command authorizes a key that cluster.json or this committee's log has used
// in another role. err is a storage failure.
func (e *Executor) checkKeyRoles(command *record.AdminCommand) (rejection, err error) {
	if _, keys := keyroles.ListAssignedKeys(command); len(keys) == 0 || !e.state.GetRules().Ledger.SeparatesKeyRoles {
		return nil, nil
	}
	table := keyroles.NewTable(e.state.Config)
	for _, client := range slices.Concat(e.state.Clients, e.state.RevokedClients) {
		table.AddKeys(keyroles.Client, client.PublicKey)
	}
	for previousEpoch := range e.state.Epoch {
		change, err := ReadKeyChange(e.state, e.log, previousEpoch+1)
		if err != nil {
			return nil, err
		}
		if table.AddReplicas(change.Replicas); change.Admins != nil {
			table.AddKeys(keyroles.Admin, change.Admins.Keys...)
		} else if key, err := cluster.ParseVerifierKey(change.VerifierKey); err == nil {
			table.AddKeys(keyroles.Replica, key)
		}
	}
	return table.CheckCommand(command), nil
}
