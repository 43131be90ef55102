package image

import (
	"errors"
	"io"
	"io/fs"
	"os"
)

// minSeparateBytes is the size from which a file shares no block with others, so that their changes do not rewrite it.
const minSeparateBytes = 1 << 20

// Extent is a part of a file. A block is the concatenation of its extents.
type Extent struct {
	Path   string `json:"path"`
	Offset int64  `json:"offset,omitempty"`
	Size   int    `json:"size"`
}

// SumSizes returns the size of the block that has extents.
func SumSizes(extents []Extent) (size int) {
	for _, part := range extents {
		size += part.Size
	}
	return size
}

// Planner divides files into blocks of at most BlockBytes.
type Planner struct {
	BlockBytes int64
	blocks     [][]Extent
	// spareBytes is the room in the last block.
	spareBytes int64
}

// AddRange adds size bytes of a file, from start on. An empty range gets an extent too.
func (p *Planner) AddRange(path string, start, size int64) {
	for offset := int64(0); offset == 0 || offset < size; offset += p.BlockBytes {
		if size >= minSeparateBytes || size >= p.spareBytes {
			p.blocks, p.spareBytes = append(p.blocks, nil), p.BlockBytes
		}
		last := &p.blocks[len(p.blocks)-1]
		*last, p.spareBytes = append(*last, Extent{path, start + offset, int(min(size-offset, p.BlockBytes))}), p.spareBytes-size
	}
	if size >= minSeparateBytes {
		p.spareBytes = 0
	}
}

// CountBlocks returns the length of the next result of TakeBlocks.
func (p *Planner) CountBlocks() int { return len(p.blocks) }

// TakeBlocks returns the blocks of the ranges that were added since its previous call.
func (p *Planner) TakeBlocks() (blocks [][]Extent) {
	blocks, p.blocks, p.spareBytes = p.blocks, nil, 0
	return blocks
}

// ReadExtents reads a block into buffer, and returns its extents. It shortens those of a file that has shrunk, and omits those of one that is gone.
func ReadExtents(source *os.Root, planned []Extent, buffer []byte) (extents []Extent, _ error) {
	for _, part := range planned {
		file, err := source.Open(part.Path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		part.Size, err = file.ReadAt(buffer[:part.Size], part.Offset)
		if _ = file.Close(); err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		extents, buffer = append(extents, part), buffer[part.Size:]
	}
	return extents, nil
}

// WriteExtents writes the content of a block to its files, which it opens with the further flags openFlags. It does not sync them.
func WriteExtents(destination *os.Root, extents []Extent, content []byte, openFlags int) error {
	for _, part := range extents {
		file, err := destination.OpenFile(part.Path, os.O_WRONLY|os.O_CREATE|openFlags, 0o600)
		if err != nil {
			return err
		}
		_, err = file.WriteAt(content[:part.Size], part.Offset)
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
		content = content[part.Size:]
	}
	return nil
}
