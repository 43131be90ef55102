package clone

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/storefiles/image"
	"slipstream/internal/testsupport"
)

func TestBlockIsCompressedOnlyIfAskedAndSmaller(t *testing.T) {
	t.Parallel()
	sourceConn, receiverConn := net.Pipe()
	defer sourceConn.Close()
	source, receiver := newLink(sourceConn), newLink(receiverConn)
	noise := make([]byte, blockBytes)
	_, _ = rand.Read(noise)
	halfEmpty := append(make([]byte, blockBytes/2), noise[:blockBytes/2]...)
	for index, test := range []struct {
		content                          []byte
		prefersCompression, isCompressed bool
	}{{halfEmpty, true, true}, {halfEmpty, false, false}, {noise, true, false}, {halfEmpty[:5000], true, true}, {nil, true, false}} {
		var group errgroup.Group
		group.Go(func() error {
			received, err := source.receiveRequest()
			return errors.Join(err, source.sendBlock(received, time.Now(), test.content, nil))
		})
		answer, err := receiver.call(request{Operation: read, PrefersCompression: test.prefersCompression})
		content := bytes.Repeat([]byte{1}, len(test.content))
		testsupport.RequireNoError(t, errors.Join(err, receiver.receiveBlock(content, answer, time.Now()), group.Wait()))
		if !bytes.Equal(content, test.content) || (answer.CompressedBytes > 0) != test.isCompressed {
			t.Errorf("block %d has the compressed size %d, or other content", index, answer.CompressedBytes)
		}
	}
	for _, size := range []int{-1, 11} {
		if err := receiver.receiveBlock(make([]byte, 10), response{CompressedBytes: size}, time.Now()); err == nil || asRefusal(err).Code != refusedForGood {
			t.Errorf("the compressed size %d of 10 bytes gave %v", size, err)
		}
	}
}

func TestCompressionFollowsTheSlowerResource(t *testing.T) {
	t.Parallel()
	var choice compressionChoice
	// countCompressed simulates a source that compresses a block to a quarter in 8 ms.
	countCompressed := func(networkTime time.Duration) (count int) {
		for range 10 * probeInterval {
			if choice.prefersCompression() {
				choice.addBlock(blockBytes, blockBytes/4, 8*time.Millisecond, networkTime/4)
				count++
			} else {
				choice.addBlock(blockBytes, blockBytes, 0, networkTime)
			}
		}
		return count
	}
	if count := countCompressed(2 * time.Millisecond); count == 0 || count > 10 {
		t.Errorf("%d blocks were compressed on a fast network, expected only the probes", count)
	}
	if count := countCompressed(100 * time.Millisecond); count < 10*probeInterval-1 {
		t.Errorf("%d blocks were compressed on a slow network, expected all after the first", count)
	}
}

func TestStreamsAreAddedOnlyWhileRoundTripsDominate(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		roundTrip, blockTime time.Duration
		expectedCount        int
	}{
		{100 * time.Millisecond, 120 * time.Millisecond, maxStreamCount},
		{100 * time.Millisecond, time.Second, minStreamCount},
		{time.Millisecond, 2 * time.Millisecond, minStreamCount},
	} {
		blocks := make(chan []image.Extent)
		close(blocks)
		streams := &streamGroup{group: &errgroup.Group{}, blocks: blocks, roundTrip: time.Hour}
		streams.start(context.Background())
		for range 100 {
			streams.addStreamIfIdle(context.Background(), &link{roundTrip: test.roundTrip}, test.blockTime)
		}
		if err := streams.group.Wait(); err != nil || streams.streamCount != test.expectedCount {
			t.Errorf("%+v gave %d streams (%v)", test, streams.streamCount, err)
		}
	}
}

func FuzzDecompressBlock(f *testing.F) {
	encoder, err := getEncoder()
	if err != nil {
		f.Fatal(err)
	}
	for _, size := range []int{99, 100, 101} {
		f.Add(encoder.EncodeAll(make([]byte, size), nil))
	}
	f.Fuzz(func(t *testing.T, compressed []byte) {
		buffer := bytes.Repeat([]byte{1}, 200)
		if _ = decompressBlock(compressed, buffer[:100]); bytes.Count(buffer[100:], []byte{1}) != 100 {
			t.Error("the block was written beyond its size")
		}
	})
}

func TestDamagedCompressedBlockIsRefused(t *testing.T) {
	t.Parallel()
	encoder, err := getEncoder()
	testsupport.RequireNoError(t, err)
	content := bytes.Repeat([]byte("a block of a clone "), 1000)
	frame := encoder.EncodeAll(content, nil)
	inputs := [][]byte{append(bytes.Clone(frame), frame...), encoder.EncodeAll(content[1:], nil), encoder.EncodeAll(make([]byte, 8*blockBytes), nil)}
	for index := 1; index < len(frame); index++ {
		changed := bytes.Clone(frame)
		changed[index] ^= 0x41
		inputs = append(inputs, frame[:index], changed)
	}
	for _, input := range inputs {
		sourceConn, receiverConn := net.Pipe()
		go func() { _, _ = sourceConn.Write(input); _ = sourceConn.Close() }()
		received := make([]byte, len(content))
		err := newLink(receiverConn).receiveBlock(received, response{Hash: xxh3.Hash128(content), CompressedBytes: len(input)}, time.Now())
		if _ = receiverConn.Close(); err == nil && !bytes.Equal(received, content) || err != nil && asRefusal(err).Code != refusedForNow {
			t.Errorf("the frame %.40x gave other content, or a final refusal (%v)", input, err)
		}
	}
}
