# A lost image file went unnoticed until a clean stop deleted the only copy

Found by an independent tester (a model). A block of the image was removed while the store ran in memory. `durable_lsn` kept advancing, and a clean restart seeded.

Nothing read the image or its log between two starts.

Every 2 s the replica now checks both manifests, and the sizes of all blocks and segments. A defect of the image requires a new one, for which the durable position waits.
A defect of the log restarts apply, which creates a new log and image. A clean stop verifies all checksums before it deletes the files in memory. If that fails,
it moves them to disk, and the next start moves them back. A last image would not do there: it has a timeout, and needs an intact log.

Tests: `TestLostImageAndLogFilesAreWrittenAgain`, `TestStopKeepsFilesThatTheImageCannotRestore`. Cost: a clean stop reads the image and the log once.

Changed content at an unchanged size is not found while the replica runs. If the power fails before the next image, the restore detects it and the replica seeds.
