package clustersim

import (
	"time"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// epochFetchInterval is the period in which a node's transport reports a peer with an unknown key.
const epochFetchInterval = 10 * time.Second

// scheduleEpochFetches models the host, which asks the holder of an unknown key at a member's address for epoch certificates.
// It starts only when the cluster has healed, so that a replica must be safe without it.
func (s *simulation) scheduleEpochFetches() {
	s.scheduleAfter(epochFetchInterval, func() {
		for _, m := range s.listMachines(isRunning) {
			for _, source := range s.listMachines(isRunning) {
				isMember := m.process.GetMembership().GetMembers().Contains(source.index)
				if isMember && source.adversary == nil && !acceptsKey(m.process, source) && acceptsKey(source.process, m) {
					s.fetchEpochs(m.process, source.process)
				}
			}
		}
		s.scheduleEpochFetches()
	})
}

func (s *simulation) fetchEpochs(p, source *process) {
	s.runOnProcess(p, func() {
		s.traceEvent("%v fetches the epochs of %v", p.machine, source.machine)
		// The next fetch follows a failure of the disk.
		_, _ = p.ExchangeHistory(&wire.HistoryReport{EpochCertificates: source.GetEpochCertificates()})
		s.notifyInput(p)
	})
}
