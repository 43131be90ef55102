package pgoutput

import "net"

// pacer counts the messages between two reads.
type pacer struct {
	messageCount int
}

func newPacer(net.Conn) *pacer { return &pacer{} }

func (p *pacer) wait() { p.messageCount = 0 }
