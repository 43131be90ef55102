// Package proxy stands in for a network link between two local processes, so that it can be partitioned.
package proxy

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	bufferBytes = 64 << 10
	// keepaliveDelay is when a silent client learns that its connection was forgotten. A proxy's kernel
	// answers TCP keepalives, so the proxy has to stand in for the reset that they would provoke.
	keepaliveDelay = 30 * time.Second
)

// Proxy is one network link: a loopback TCP proxy that can be turned into a black hole.
type Proxy struct {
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

// Start listens on a free loopback port, and forwards each connection to the address target.
func Start(target string) (*Proxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	p := &Proxy{listener: listener, healed: make(chan struct{}), connections: map[net.Conn]struct{}{}}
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

// GetTarget returns the address to which new connections are forwarded.
func (p *Proxy) GetTarget() string { return *p.target.Load() }

// SetTarget applies to later connections.
func (p *Proxy) SetTarget(address string) { p.target.Store(&address) }

// GetAddress returns the address on which the proxy listens.
func (p *Proxy) GetAddress() string { return p.listener.Addr().String() }

// Close ends every connection.
func (p *Proxy) Close() {
	_ = p.listener.Close()
	p.cancel()
	p.group.Wait()
}

// Cut stops all traffic, including the closing of connections, until Heal.
func (p *Proxy) Cut() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.cutCount++; p.cutCount == 1 {
		p.healed = make(chan struct{})
	}
}

// Heal ends one cut. With forget the existing connections do not resume, as after a firewall lost its
// state: neither side is told, and each gets a reset when it next sends.
func (p *Proxy) Heal(forget bool) {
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
func (p *Proxy) waitUntilHealed() int {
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

func (p *Proxy) serve(client net.Conn) {
	defer client.Close()
	p.waitUntilHealed()
	server, err := (&net.Dialer{}).DialContext(p.ctx, "tcp", p.GetTarget())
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

func (p *Proxy) forward(source, destination net.Conn, epoch int) {
	defer source.Close()
	buffer := make([]byte, bufferBytes)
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
