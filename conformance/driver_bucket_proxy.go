package main

import (
	"bytes"
	"context"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"time"
)

type bucketFault = int32

const (
	bucketWorks bucketFault = iota
	bucketRefuses
	bucketStalls
	bucketDropsMessages
)

// bucketProxy lies between the cluster and the S3 server, so that the recorder can read the bucket while the cluster cannot.
type bucketProxy struct {
	server http.Handler
	fault  atomic.Int32

	mutex  sync.Mutex
	random *rand.Rand
}

func startBucketProxy(address, endpoint string, random *rand.Rand) (*bucketProxy, error) {
	target, err := url.Parse(endpoint)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	server := httputil.NewSingleHostReverseProxy(target)
	server.Transport, server.ErrorLog = &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}, log.New(io.Discard, "", 0)
	proxy := &bucketProxy{server: server, random: random}
	go func() { log.Print((&http.Server{Handler: proxy, ReadHeaderTimeout: time.Minute}).Serve(listener)) }()
	return proxy, nil
}

func (p *bucketProxy) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	p.mutex.Lock()
	draw := p.random.IntN(6)
	p.mutex.Unlock()
	switch fault := p.fault.Load(); {
	case fault == bucketRefuses || fault == bucketDropsMessages && draw == 0:
		http.Error(response, "the bucket is down", http.StatusServiceUnavailable)
		return
	case fault == bucketDropsMessages && draw == 1:
		p.server.ServeHTTP(httptest.NewRecorder(), request)
		panic(http.ErrAbortHandler)
	case fault == bucketStalls:
		// The request takes effect even if its sender has given up.
		body, err := io.ReadAll(request.Body)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		ctx, cancel := context.WithCancel(context.WithoutCancel(request.Context()))
		defer cancel()
		request = request.WithContext(ctx)
		request.Body = io.NopCloser(bytes.NewReader(body))
		for p.fault.Load() == bucketStalls {
			time.Sleep(100 * time.Millisecond)
		}
	}
	p.server.ServeHTTP(response, request)
}
