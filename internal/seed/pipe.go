package seed

import (
	"io"
	"sync"
)

const (
	pipeBlockBytes = 256 << 10
	// pipeBlockCount lets the source continue while the store's session starts or writes a batch.
	pipeBlockCount = 16
)

var pipeBlockPool = sync.Pool{New: func() any { return new([pipeBlockBytes]byte) }}

// bufferedPipe is like io.Pipe, but its one writer can be ahead of its reader, which must read to the end.
type bufferedPipe struct {
	blocks chan []byte
	// writeErr is set before blocks is closed.
	writeErr   error
	writeBlock []byte

	// readMutex is needed because a failed pgconn.CopyFrom can return while its goroutine is still reading.
	readMutex  sync.Mutex
	readBlock  []byte
	readOffset int
}

func newBufferedPipe() *bufferedPipe { return &bufferedPipe{blocks: make(chan []byte, pipeBlockCount)} }

func (p *bufferedPipe) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		if p.writeBlock == nil {
			p.writeBlock = pipeBlockPool.Get().(*[pipeBlockBytes]byte)[:0]
		}
		count := min(len(remaining), pipeBlockBytes-len(p.writeBlock))
		p.writeBlock, remaining = append(p.writeBlock, remaining[:count]...), remaining[count:]
		if len(p.writeBlock) == pipeBlockBytes {
			p.blocks <- p.writeBlock
			p.writeBlock = nil
		}
	}
	return len(data), nil
}

// closeWrite makes Read return err, or io.EOF if that is nil, after the written data.
func (p *bufferedPipe) closeWrite(err error) {
	if p.writeBlock != nil {
		p.blocks <- p.writeBlock
	}
	if p.writeErr = err; err == nil {
		p.writeErr = io.EOF
	}
	close(p.blocks)
}

func (p *bufferedPipe) Read(output []byte) (int, error) {
	p.readMutex.Lock()
	defer p.readMutex.Unlock()
	if p.readBlock == nil {
		if p.readBlock = <-p.blocks; p.readBlock == nil {
			return 0, p.writeErr
		}
	}
	count := copy(output, p.readBlock[p.readOffset:])
	if p.readOffset += count; p.readOffset == len(p.readBlock) {
		pipeBlockPool.Put((*[pipeBlockBytes]byte)(p.readBlock[:pipeBlockBytes]))
		p.readBlock, p.readOffset = nil, 0
	}
	return count, nil
}
