# A hold and a turn to seed that never ended

Both were found by reading, and then reproduced with real processes in `test/faults`.

| Symptom | Cause | Fix |
|---|---|---|
| Another program filled the relay's disk. The relay stayed `disk_full` although it could have deleted the held log, so its slot retained WAL on the primary. | Segments are deleted only after the new manifest is durable, and writing that needs a free block. | A log with held segments keeps a reserve file, which is overwritten and renamed to the manifest. |
| One of two replicas could not seed, and the other waited for its turn forever. | Each failed attempt renewed the turn, and the delay between attempts is shorter than the turn's timeout. | Only the first attempt keeps the turn. |

Deleting a segment before the manifest was rejected: a crash in between loses the whole log. Deleting the reserve and then writing was rejected, because the other program can take the space.

An outage of the primary also fails a seed. So a waiting replica asks for its turn only while a relay is streaming, and keeps its snapshot otherwise.
