# A slow job filled the relay's disk for good

Found by the independent tests of 4bb018a: `limits/slow-job-fills-relay-disk-for-good`. A job of 768 kB filled 256 MiB, and neither its commit nor a restart helped.

**Cause.** Retention kept every segment that had one frame of an open transaction, and a slow job has one in each. The relay then had no room to reach the commit that would release them.

**Fix.** A segment before the log's start keeps only those frames, and the rest of its file becomes holes. The script's disk now ends at 8%.

**Rejected.** Copying the frames into a smaller file needs a new format, a map of offsets, and free space, which a relay that is already full lacks. Holes need none of these.
A cursor that retention overtakes must then report a gap, and not take the zeros for corruption, so only a kept frame can be read before the start.

**Test.** `TestSlowStreamKeepsOnlyItsOwnFrames`.

**Cost.** Each kept frame can use two blocks. An open transaction that is itself larger than the disk still stops the relay.
