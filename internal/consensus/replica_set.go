package consensus

import "math/bits"

// replicaSet is a bit mask of replica indexes.
type replicaSet uint64

func (s *replicaSet) addReplica(replica int) { *s |= 1 << replica }

func (s *replicaSet) setReplica(replica int, isMember bool) {
	*s &^= 1 << replica
	if isMember {
		s.addReplica(replica)
	}
}

func (s replicaSet) hasReplica(replica int) bool { return s&(1<<replica) != 0 }

func (s replicaSet) countReplicas() int { return bits.OnesCount64(uint64(s)) }
