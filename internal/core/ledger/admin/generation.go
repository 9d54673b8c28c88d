package admin

import "github.com/lorvane/quorate/record"

// RepeatEpoch appends and applies an epoch record of a void log.
func (e *Executor) RepeatEpoch(encoded []byte) error {
	entry, err := record.Decode(encoded)
	if err != nil {
		return err
	}
	epoch := entry.Epoch
	if epoch.Admins != nil {
		err = e.setAdmins(&record.AdminCommand{Admins: epoch.Admins})
	} else {
		e.nextMembership, err = epoch.ApplyTo(e.state.Membership)
	}
	if err != nil {
		return err
	}
	if e.appendEpochRecord(epoch); e.IsMembershipChanging() {
		return e.AdoptMembership()
	}
	e.StartEpoch()
	return nil
}
