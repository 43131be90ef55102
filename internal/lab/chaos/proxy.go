package chaos

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	proxyBufferBytes = 64 << 10
	// keepaliveDelay is when a silent client learns that its connection was forgotten. A proxy's kernel
	// answers TCP keepalives, so the proxy has to stand in for the reset that they would provoke.
	keepaliveDelay = 30 * time.Second
)

// proxy is one network link: a loopback TCP proxy that can be turned into a black hole.
type proxy struct {
	listener net.Listener
	target   atomic.Pointer[string]
	ctx      context.Context
	cancel   context.CancelFunc
	group    sync.WaitGroup

	mutex sync.Mutex
	// cutCount counts the partitions in force; healed is closed when it returns to zero.
	cutCount int
	healed   chan struct{}
	// epoch increases when connections are forgotten; those of an earlier epoch are half-open.
	epoch       int
	connections map[net.Conn]struct{} // the clients' side
}

func startProxy(target string) (*proxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	p := &proxy{listener: listener, healed: make(chan struct{}), connections: map[net.Conn]struct{}{}}
	p.target.Store(&target)
	close(p.healed)
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.group.Go(func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			p.group.Go(func() { p.serve(client) })
		}
	})
	return p, nil
}

func (p *proxy) getAddress() string { return p.listener.Addr().String() }

func (p *proxy) close() {
	_ = p.listener.Close()
	p.cancel()
	p.group.Wait()
}

// cut stops all traffic, including the closing of connections, until heal.
func (p *proxy) cut() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.cutCount++; p.cutCount == 1 {
		p.healed = make(chan struct{})
	}
}

// heal ends one cut. With forget the existing connections do not resume, as after a firewall lost its
// state: neither side is told, and each gets a reset when it next sends.
func (p *proxy) heal(forget bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if forget {
		p.epoch++
		for client := range p.connections {
			_ = client.SetReadDeadline(time.Now().Add(keepaliveDelay))
		}
		clear(p.connections)
	}
	if p.cutCount--; p.cutCount == 0 {
		close(p.healed)
	}
}

// waitUntilHealed blocks during a partition, and returns the epoch after it.
func (p *proxy) waitUntilHealed() int {
	p.mutex.Lock()
	healed := p.healed
	p.mutex.Unlock()
	select {
	case <-healed:
	case <-p.ctx.Done():
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.epoch
}

func (p *proxy) serve(client net.Conn) {
	defer client.Close()
	p.waitUntilHealed()
	server, err := (&net.Dialer{}).DialContext(p.ctx, "tcp", *p.target.Load())
	if err != nil {
		return
	}
	defer context.AfterFunc(p.ctx, func() { _, _ = client.Close(), server.Close() })()
	p.mutex.Lock()
	epoch := p.epoch
	p.connections[client] = struct{}{}
	p.mutex.Unlock()

	var directions sync.WaitGroup
	directions.Go(func() { p.forward(client, server, epoch) })
	p.forward(server, client, epoch)
	directions.Wait()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.connections, client)
}

func (p *proxy) forward(source, destination net.Conn, epoch int) {
	defer source.Close()
	buffer := make([]byte, proxyBufferBytes)
	for {
		count, err := source.Read(buffer)
		if p.waitUntilHealed() != epoch {
			_ = source.(*net.TCPConn).SetLinger(0)
			return
		}
		if err == nil {
			_, err = destination.Write(buffer[:count])
		}
		if err != nil {
			_ = destination.Close()
			return
		}
	}
}
