package description

import (
	"bytes"
	"fmt"
	"time"
)

// entryWork has about the time that a store needs for an entry with each field. A command lists the members of a table, or describes only its row or columns.
var entryWork = map[string]time.Duration{
	fmt.Sprintf(`"class": %q`, ClassMembers):                      8 * time.Millisecond,
	fmt.Sprintf(`"mode": %q, "class": %q`, ModeDrop, ClassColumn): 1500 * time.Microsecond,
	fmt.Sprintf(`"mode": %q, "class": %q`, ModeDrop, ClassIndex):  time.Millisecond,
	`"isPreexisting": true`:                                       2 * time.Millisecond,
	`"earlier": {`:                                                2 * time.Millisecond,
	fmt.Sprintf(`"class": %q`, ClassRewrite):                      10 * time.Millisecond,
	fmt.Sprintf(`"mode": %q`, ModeDrop):                           500 * time.Microsecond,
}

// payloadWork is about the time that a store needs for a payload without entries.
const payloadWork = time.Millisecond

// EstimateWork returns about the time that a store needs to apply a payload. It decodes nothing.
func EstimateWork(encoded []byte) time.Duration {
	work := payloadWork
	for field, fieldWork := range entryWork {
		work += time.Duration(bytes.Count(encoded, []byte(field))) * fieldWork
	}
	return work
}
