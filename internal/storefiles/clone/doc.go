// Package clone copies the files of a running store, the source, to another replica, the receiver.
//
// A clone proceeds in rounds. Each is an online backup of the source, and fetches only the pages that the receiver lacks.
// Meanwhile the source reads its own WAL and names the pages that change. A round that has caused little WAL is the last one:
// the receiver fetches that WAL and recovers as after a crash. So the source holds no snapshot and keeps little WAL, and
// the receiver replays little, however long the copy takes. A clone that was interrupted continues with another round.
//
// The invariants:
//
//  1. A page in progress.Pages is on the receiver's disk, and no record of the source's WAL from the start of the round
//     that fetched it through progress.Cursor changes it, or creates or truncates its relation.
//  2. A page enters the saved progress only with a cursor that the source has flushed after it read the page. So a source
//     that still has the cursor's record, which a checksum identifies, has every change that is in a saved page.
//  3. Before a round plans its blocks, the cursor has reached the round's start. A page that the round does not fetch is
//     therefore as a backup would read it, or has an image in the round's WAL.
//  4. Only pages of main forks are tracked. Each round fetches all other files, because the WAL does not name their changes.
//  5. Without a usable cursor, no page counts as fetched. The receiver's files then only save the transfer of equal blocks.
//
// Every wait of the receiver for the source ends after silenceTimeout, and every wait of the source after sessionTimeout.
package clone
