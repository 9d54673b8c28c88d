package ledger

import (
	"slices"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/keyroles"
	"github.com/lorvane/quorate/record"
)

// checkKeyRoles returns a rejection if command authorizes a key that cluster.json or this committee's log has used
// in another role. err is a storage failure.
func (l *Ledger) checkKeyRoles(command *record.AdminCommand) (rejection, err error) {
	if _, keys := keyroles.ListAssignedKeys(command); len(keys) == 0 || !l.GetRules().Ledger.SeparatesKeyRoles {
		return nil, nil
	}
	table := keyroles.NewTable(l.config)
	for _, client := range slices.Concat(l.state.Clients, l.state.RevokedClients) {
		table.AddKeys(keyroles.Client, client.PublicKey)
	}
	for previousEpoch := range l.state.Epoch {
		change, err := l.ReadKeyChange(previousEpoch + 1)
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
