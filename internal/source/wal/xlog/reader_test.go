package xlog

import (
	"bytes"
	"errors"
	"hash/crc32"
	"slices"
	"testing"

	"slipstream/internal/change"
)

var testFormat = Format{MajorVersion: 18, SegmentSize: 4 * PageSize}

// logWriter builds a WAL that begins at position 0.
type logWriter struct {
	log           []byte
	previousStart int
}

func (w *logWriter) writePageHeader(flags uint16, remainingSize int) {
	header := make([]byte, pageHeaderSize)
	if uint64(len(w.log))%testFormat.SegmentSize == 0 {
		header, flags = make([]byte, longPageHeaderSize), flags|pageHasLongHeader
	}
	native.PutUint16(header, pageMagics[testFormat.MajorVersion])
	native.PutUint16(header[2:], flags)
	native.PutUint64(header[8:], uint64(len(w.log)))
	native.PutUint32(header[16:], uint32(remainingSize))
	w.log = append(w.log, header...)
}

// writeRecord returns the end of the record.
func (w *logWriter) writeRecord(manager Manager, info uint8, body []byte) change.Position {
	if len(w.log)%PageSize == 0 {
		w.writePageHeader(0, 0)
	}
	record := make([]byte, recordHeaderSize)
	native.PutUint32(record, uint32(recordHeaderSize+len(body)))
	native.PutUint64(record[8:], uint64(w.previousStart))
	record[16], record[17], w.previousStart = info, byte(manager), len(w.log)
	native.PutUint32(record[20:], crc32.Update(crc32.Checksum(body, castagnoli), castagnoli, record[:20]))
	for record = append(record, body...); len(record) > 0; {
		if len(w.log)%PageSize == 0 {
			w.writePageHeader(pageContinuesRecord, len(record))
		}
		size := min(len(record), PageSize-len(w.log)%PageSize)
		w.log, record = append(w.log, record[:size]...), record[size:]
	}
	w.pad(recordAlignment)
	return change.Position(len(w.log))
}

func (w *logWriter) pad(alignment int) {
	w.log = append(w.log, make([]byte, alignUp(len(w.log), alignment)-len(w.log))...)
}

func encodeMain(main []byte) []byte {
	return append(native.AppendUint32([]byte{tagLongMainData}, uint32(len(main))), main...)
}

func parseLog(log []byte, inputSize int) ([]*Record, error) {
	var records []*Record
	var batch Batch
	reader := NewReader(testFormat, 0)
	for input := range slices.Chunk(log, inputSize) {
		err := reader.Parse(input, &batch)
		for index := range batch.Records {
			records = append(records, batch.Records[index].Clone())
		}
		if err != nil {
			return records, err
		}
	}
	return records, nil
}

func TestRecordsAtEveryPageOffsetAndInputSize(t *testing.T) {
	t.Parallel()
	var w logWriter
	var expected []Record
	write := func(size int) {
		main := bytes.Repeat([]byte{byte(size), 1, 2}, size)[:size]
		expected = append(expected, Record{Main: main, End: w.writeRecord(ManagerTransaction, 0, encodeMain(main))})
	}
	// The records end at the end of a page and 8, 16, ... bytes before it, so headers are split too.
	for gap := 0; gap < 48; gap += recordAlignment {
		write(1)
		write(PageSize - len(w.log)%PageSize - gap - recordHeaderSize - 5)
		write(100)
	}
	write(maxCopiedSize + 1)

	w.writeRecord(ManagerXLOG, infoSwitch, nil)
	w.pad(int(testFormat.SegmentSize))
	expected = append(expected, Record{End: change.Position(len(w.log))})
	write(7)

	lastWhole := w.previousStart
	w.writeRecord(ManagerTransaction, 0, encodeMain(make([]byte, 3*PageSize)))
	w.log, w.previousStart = w.log[:(len(w.log)/PageSize-1)*PageSize], lastWhole
	w.writePageHeader(pageOverwritesRecord, 0)
	write(9)

	for _, inputSize := range []int{1, 3, 8, 1000, PageSize, len(w.log)} {
		actual, err := parseLog(w.log, inputSize)
		if err != nil || !slices.EqualFunc(actual, expected, func(a *Record, e Record) bool { return a.End == e.End && bytes.Equal(a.Main, e.Main) }) {
			t.Fatalf("inputs of %d bytes gave %d records and %v, expected %d equal records", inputSize, len(actual), err, len(expected))
		}
	}
}

func TestDamageIsDetected(t *testing.T) {
	t.Parallel()
	var w logWriter
	second := int(w.writeRecord(ManagerTransaction, 0, encodeMain([]byte("first"))))
	w.writeRecord(ManagerTransaction, 0, encodeMain(make([]byte, PageSize)))
	w.previousStart += recordAlignment
	w.writeRecord(ManagerTransaction, 0, nil)
	if records, err := parseLog(w.log, PageSize); len(records) != 2 || !errors.Is(err, ErrMalformed) {
		t.Errorf("a wrong link gave %d records and %v, expected 2 and ErrMalformed", len(records), err)
	}
	for name, offset := range map[string]int{
		"record length": second + 3, "transaction id": second + 4, "payload": second + 100,
		"magic number": PageSize, "page flags": PageSize + 2, "page address": PageSize + 8, "remaining length": PageSize + 16,
	} {
		damaged := slices.Clone(w.log)
		damaged[offset] ^= 0x41
		if records, err := parseLog(damaged, PageSize); len(records) != 1 || !errors.Is(err, ErrMalformed) {
			t.Errorf("a damaged %s gave %d records and %v, expected 1 and ErrMalformed", name, len(records), err)
		}
	}
}

func TestPrecedesAcrossWraparound(t *testing.T) {
	t.Parallel()
	if !Precedes(1<<32-1, 3) || Precedes(3, 1<<32-1) || Precedes(3, 3) {
		t.Fatal("transaction ids are not compared modulo 2^32")
	}
}

func FuzzReader(f *testing.F) {
	var w logWriter
	w.writeRecord(ManagerTransaction, 0, encodeMain([]byte("first")))
	w.writeRecord(ManagerXLOG, infoSwitch, nil)
	f.Add(w.log, uint8(7))
	f.Fuzz(func(t *testing.T, log []byte, inputSize uint8) {
		whole, wholeErr := parseLog(log, len(log)+1)
		split, splitErr := parseLog(log, int(inputSize)+1)
		if len(whole) != len(split) || wholeErr != nil && !errors.Is(wholeErr, ErrMalformed) {
			t.Fatalf("one input gave %d records and %v, but several gave %d and %v", len(whole), wholeErr, len(split), splitErr)
		}
	})
}

// The body gets a valid header and checksum, so that the parsers behind them are reached.
func FuzzRecord(f *testing.F) {
	address := make([]byte, locatorSize+4)
	tuple := []byte{1, 0, 0, 0, 24, 0, 7, 0, 0, 0}
	f.Add(uint8(ManagerHeap), uint8(infoInsert), slices.Concat([]byte{0, 0x20, 10, 0}, address, []byte{tagMainData, 3}, tuple, []byte{1, 0, insertLogical}))
	f.Add(uint8(ManagerHeap2), uint8(infoMultiInsert), slices.Concat([]byte{0, 0x20, 12, 0}, address, []byte{tagMainData, 6, 5, 0}, tuple, []byte{0, 0, 1, 0, 1, 0}))
	f.Add(uint8(ManagerXLOG), uint8(infoPageImages), slices.Concat([]byte{0, blockHasImage, 0, 0, 32, 0, 28, 0, imageHasHole}, address, bytes.Repeat([]byte{28, 0}, 16)))
	f.Add(uint8(ManagerTransaction), uint8(transactionHasFlags), encodeMain(slices.Concat(make([]byte, 8), []byte{0x1f, 1, 0, 0}, make([]byte, 28))))
	f.Fuzz(func(t *testing.T, manager, info uint8, body []byte) {
		checkError := func(err error) {
			if err != nil && !errors.Is(err, ErrMalformed) {
				t.Fatalf("error %v does not wrap ErrMalformed", err)
			}
		}
		var w logWriter
		w.writeRecord(Manager(manager), info, body)
		records, err := parseLog(w.log, PageSize)
		checkError(err)
		for _, record := range records {
			checkError(new(Heap).Parse(record))
			checkError(new(Transaction).Parse(record, testFormat))
			record.DisablesLogicalLevel()
			record.FindNewTablespace(0)
			record.FindRunningTransactions()
			for _, block := range record.Blocks {
				page, err := block.RestoreImage()
				checkError(err)
				for offsetNumber := uint16(0); err == nil && offsetNumber <= page.CountItems()+1; offsetNumber++ {
					stored, _ := page.FindTuple(offsetNumber)
					_, _, _, err := stored.Tuple.Split()
					checkError(err)
				}
			}
		}
	})
}
