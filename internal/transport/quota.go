package transport

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"sync"

	"google.golang.org/grpc/credentials"
)

// keyUsage exists while its key holds a unit of a quota.
type keyUsage struct {
	count int
	// requestTokens is the semaphore of requestGate.
	requestTokens chan struct{}
}

// quota counts one resource for each key.
type quota struct {
	isReplica                 func(ed25519.PublicKey) bool
	replicaLimit, clientLimit int

	mutex  sync.Mutex
	usages map[string]*keyUsage
}

func newQuota(isReplica func(ed25519.PublicKey) bool, replicaLimit, clientLimit int) *quota {
	return &quota{isReplica: isReplica, replicaLimit: replicaLimit, clientLimit: clientLimit, usages: map[string]*keyUsage{}}
}

// acquireUnit takes one unit for key. Calls of release after the first have no effect.
func (q *quota) acquireUnit(key ed25519.PublicKey) (usage *keyUsage, release func(), err error) {
	limit, name := q.clientLimit, string(key)
	if q.isReplica(key) {
		limit = q.replicaLimit
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if usage = q.usages[name]; usage == nil {
		usage = &keyUsage{requestTokens: make(chan struct{}, maxLargeRequests)}
		q.usages[name] = usage
	}
	if usage.count >= limit {
		return nil, nil, fmt.Errorf("the limit for one key is %d", limit)
	}
	usage.count++
	return usage, sync.OnceFunc(func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if usage.count--; usage.count == 0 {
			delete(q.usages, name)
		}
	}), nil
}

// limitedCredentials bounds the open connections of each key, and applies its budget.
type limitedCredentials struct {
	credentials.TransportCredentials
	connections *quota
	budgets     *callerBudgets
}

func (c limitedCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection, information, err := c.TransportCredentials.ServerHandshake(wrapSocket(raw))
	if err != nil {
		return nil, nil, err
	}
	key := getCertificateKey(information.(credentials.TLSInfo).State)
	_, release, err := c.connections.acquireUnit(key)
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("too many connections: %w", err), connection.Close())
	}
	budget := c.budgets.getBudget(key)
	// The shards that a replica fetches must not delay its consensus messages.
	if !c.connections.isReplica(key) {
		connection = chargedWriter{connection, budget}
	}
	return countedConnection{budget.wrapConnection(connection), release}, information, nil
}

type countedConnection struct {
	net.Conn
	release func()
}

func (c countedConnection) Close() error {
	c.release()
	return c.Conn.Close()
}
