package xlog

import "testing"

func FuzzCountRecords(f *testing.F) {
	f.Add(append(make([]byte, pageHeaderSize), 100))
	f.Add([]byte{0, 0, pageContinuesRecord, 0, 16: 255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, data []byte) {
		var page [PageSize]byte
		copy(page[:], data)
		if recordCount, _ := CountRecords(&page); recordCount > PageSize/recordHeaderSize {
			t.Errorf("a page has %d records", recordCount)
		}
	})
}
