package apply

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"

	"slipstream/internal/cluster/clustertest"
)

// exceptionBlocksVariable overrides the number of EXCEPTION blocks in one transaction.
const exceptionBlocksVariable = "SLIPSTREAM_TEST_EXCEPTION_BLOCKS"

func TestSavepoints(t *testing.T) {
	// The small queue makes every stream spill.
	runCases(t, clustertest.Options{ReplicaArguments: []string{"--queue-bytes=64KiB"}}, []testCase{
		{"released_rows_are_written_while_the_stream_is_idle", insertItems(1, 12000), func(s *scenario) {
			continueLarge := s.begin(updateItems(1, 100, "kept") + "SAVEPOINT a;" + updateItems(101, 12000, "undone") + insertItems(20001, 20100) + pad)
			if streams := s.waitForStreams(1); streams[0].WorkerCount < 2 {
				s.Errorf("the stream has %d workers, expected several", streams[0].WorkerCount)
			}
			continueLarge("ROLLBACK TO a")
			for id := 101; id < 12000; id += 500 {
				s.exec(updateItems(id, id+5, "small"))
			}
			s.exec(insertItems(20001, 20050), deleteItems(11000, 12000))
			s.compareTables()
			continueLarge(updateItems(1, 200, "after") + "COMMIT")
		}},
		{"nested", insertItems(1, 400), func(s *scenario) {
			continueLarge := s.begin("SAVEPOINT a; SAVEPOINT b;" + updateItems(1, 100, "b") + pad + "RELEASE b;" +
				updateItems(101, 200, "a") + "SAVEPOINT c;" + updateItems(150, 300, "c") + pad + "SAVEPOINT d;" + deleteItems(250, 400) + pad)
			for _, step := range []struct {
				savepoint   string
				first, last int
			}{{"d", 301, 400}, {"c", 201, 300}, {"a", 1, 200}} {
				s.waitForStreams(1)
				continueLarge("ROLLBACK TO " + step.savepoint)
				s.exec(updateItems(step.first, step.last, "small"))
				s.compareTables()
			}
			continueLarge(updateItems(1, 400, "after") + "COMMIT")
		}},
		{"rollback_into_spilled_chunks", "", func(s *scenario) {
			spilledBytes := s.getStatus().SpilledBytes
			continueLarge := s.begin(insertItems(1, 20001) + "SAVEPOINT a;" + updateItems(1, 20001, "undone") + insertItems(20002, 40000))
			s.waitForStreams(1)
			if s.getStatus().SpilledBytes == spilledBytes {
				s.Error("spilled_bytes has not increased")
			}
			continueLarge("ROLLBACK TO a;" + updateItems(19000, 20001, "again") + insertItems(20002, 30000))
			s.exec(insertItems(30001, 30100))
			continueLarge("COMMIT")
		}},
		{"more_savepoints_than_the_store_keeps", insertItems(1, 100), func(s *scenario) {
			continueLarge := s.begin("")
			for level := 1; level <= 80; level++ {
				// Each level fills a chunk.
				continueLarge(fmt.Sprintf("SAVEPOINT s%d; %s INSERT INTO items VALUES (%d, repeat('x', 1100000));", level, updateItems(level, level, "level"), -level))
			}
			for _, level := range []int{75, 40, 3} {
				s.waitForStreams(1)
				continueLarge(fmt.Sprintf("ROLLBACK TO s%d", level))
				s.exec(updateItems(level, 100, "small"))
				s.compareTables()
			}
			continueLarge("COMMIT")
		}},
		{"everything_is_rolled_back", "", func(s *scenario) {
			continueLarge := s.begin("SAVEPOINT a;" + insertItems(1, 100) + pad)
			s.waitForStreams(1)
			continueLarge("ROLLBACK TO a; COMMIT")
			s.exec(insertItems(1, 100))
			s.waitForStreams(0)
		}},
		{"exception_blocks", insertItems(1, 100), func(s *scenario) {
			blockCount, err := strconv.Atoi(cmp.Or(os.Getenv(exceptionBlocksVariable), "60000"))
			s.requireNoError(err)
			s.exec(fmt.Sprintf(`DO $$ BEGIN FOR i IN 101..%d LOOP
				BEGIN
					INSERT INTO items VALUES (i, 'block');
					IF i %% 3 = 0 THEN UPDATE items SET body = 'undone' WHERE id = i - 50; RAISE division_by_zero; END IF;
				EXCEPTION WHEN division_by_zero THEN NULL; END;
				END LOOP; END $$`, 100+blockCount))
		}},
		{"lost_abort_of_a_toasted_value", "", func(s *scenario) {
			continueLarge := s.begin(insertItems(1, 1) + pad + "SAVEPOINT a; INSERT INTO items VALUES (2, repeat('x', 12000000))")
			s.waitForChanges(9002)
			s.waitForStreams(1)
			continueLarge("ROLLBACK TO a; RELEASE a")
			s.exec(insertItems(2, 2))
			s.compareTables()
			continueLarge(insertItems(3, 3) + pad + "COMMIT")
		}},
		{"random_interleaving", insertItems(1, 9000), runRandomSavepoints},
	})
}

// runRandomSavepoints interleaves three transactions on disjoint ranges of ids. Rolled-back ranges
// return to a pool, from which the others and small transactions take them at once.
func runRandomSavepoints(s *scenario) {
	const rangeSize, rangeCount = 300, 30
	seed := rand.Uint64()
	s.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	freeRanges := random.Perm(rangeCount)
	writeRange := func(index int) string {
		first := index*rangeSize + 1
		middle := first + random.IntN(rangeSize)
		return updateItems(first, middle, "w") + deleteItems(middle, first+rangeSize-1) + insertItems(middle, first+rangeSize-1)
	}
	type session struct {
		run func(string)
		// levels holds the ranges that the top level and each savepoint have locked.
		levels [][]int
	}
	var sessions [3]session
	for index := range sessions {
		sessions[index] = session{s.begin(""), [][]int{nil}}
	}
	for range 150 {
		current := &sessions[random.IntN(len(sessions))]
		depth := len(current.levels) - 1
		switch action := random.IntN(20); {
		case action < 7 && len(freeRanges) > 0:
			index := freeRanges[len(freeRanges)-1]
			freeRanges, current.levels[depth] = freeRanges[:len(freeRanges)-1], append(current.levels[depth], index)
			current.run(writeRange(index) + fmt.Sprintf("INSERT INTO padding SELECT FROM generate_series(1, %d)", random.IntN(7000)))
		case action < 11:
			current.levels = append(current.levels, nil)
			current.run(fmt.Sprintf("SAVEPOINT s%d", depth+1))
		case action < 15 && depth > 0:
			target := 1 + random.IntN(depth)
			current.run(fmt.Sprintf("ROLLBACK TO s%d; RELEASE s%[1]d", target))
			freeRanges, current.levels = append(freeRanges, slices.Concat(current.levels[target:]...)...), current.levels[:target]
		case action < 19 && len(freeRanges) > 0:
			s.exec(writeRange(freeRanges[len(freeRanges)-1]))
		default:
			current.run([]string{"COMMIT", "COMMIT", "ROLLBACK"}[random.IntN(3)] + " AND CHAIN")
			freeRanges, current.levels = append(freeRanges, slices.Concat(current.levels...)...), [][]int{nil}
			s.compareTables()
		}
	}
	for _, current := range sessions {
		current.run("COMMIT")
	}
}
