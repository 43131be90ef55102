package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster"
	"slipstream/internal/lab/checker"
	"slipstream/internal/notify"
)

const (
	plainReaderCount     = 4
	plainReaderMeanPause = 50 * time.Millisecond
	// routerPoolSize is below the number of a router's readers, so that they share connections.
	routerPoolSize = "6"
	// routerStream separates the random numbers of the routers' readers from those of the other clients.
	routerStream = 1 << 32
)

var routerFaultKinds = []faultKind{
	{name: "router-kill", role: cluster.RoleRouter, inject: killNode},
	{name: "router-restart", role: cluster.RoleRouter, inject: restartNode},
	{name: "router-pause", role: cluster.RoleRouter, inject: pauseNode},
	{name: "router-partition", role: cluster.RoleRouter, inject: partitionNode},
}

// startRoutedClients gives each router plain readers, and either the readers of a replica or writers.
func (r *recording) startRoutedClients(ctx, writerContext context.Context, routers []cluster.NodeEntry) {
	streamIndex := uint64(routerStream)
	for index, entry := range routers {
		for readerIndex := range len(readerMeanPauses) + plainReaderCount {
			streamIndex++
			random := rand.New(rand.NewPCG(r.options.Seed, streamIndex))
			reader := &reader{session: session{dsn: entry.DSN}, node: formatNodeName(cluster.RoleRouter, index), recorder: r.recorder}
			if r.options.isWritingRouter(index) && readerIndex < len(readerMeanPauses) {
				r.writers.Go(func() {
					reader.runRoutedWrites(writerContext, random, time.Duration(float64(routedWriterMeanPause)/r.options.Load))
				})
				continue
			}
			r.observers.Go(func() {
				if readerIndex < len(readerMeanPauses) {
					reader.run(ctx, random, time.Duration(float64(readerMeanPauses[readerIndex])/r.options.Load), &r.writeLog)
				} else {
					reader.runPlainReads(ctx, random, time.Duration(float64(plainReaderMeanPause)/r.options.Load))
				}
			})
		}
	}
}

// runPlainReads sends the reads of an unchanged application: single statements, in a session with one setting of its own.
func (r *reader) runPlainReads(parent context.Context, random *rand.Rand, meanPause time.Duration) {
	defer r.close()
	r.parameters = map[string]string{"slipstream.wait_timeout": "10s", "jit": "off"}
	sql := "SELECT current_setting('chaos.session')::bigint, * FROM (" + formatDigestQuery(replicaPositionSQL, smallTables) + ") digests"
	for taggedNumber := int64(0); notify.Sleep(parent, time.Duration(random.ExpFloat64()*float64(meanPause))); {
		ctx, cancel := context.WithTimeout(parent, readTimeout)
		read := checker.Read{Node: r.node, Start: r.recorder.now(), MaxStaleness: checker.LagBound, IsPlain: true,
			Digests: map[checker.Table]checker.Digest{}}
		conn, err := r.connectWithTag(ctx, &taggedNumber)
		if err == nil {
			err = scanDigests(prefixedRow{conn.QueryRow(ctx, sql), &read.SessionSetting}, smallTables, &read)
		}
		cancel()
		if read.Session, read.End, read.Failure = r.number, r.recorder.now(), describeFailure(err); parent.Err() == nil {
			r.recorder.record(checker.Event{Read: &read})
		}
		if err != nil {
			notify.Sleep(parent, retryInterval)
		}
	}
}

// connectWithTag returns a connection that has its number in the setting chaos.session. taggedNumber is that of the latest one.
func (r *reader) connectWithTag(ctx context.Context, taggedNumber *int64) (*pgx.Conn, error) {
	conn, err := r.connect(ctx)
	if err == nil && *taggedNumber != r.number {
		if _, err = conn.Exec(ctx, fmt.Sprint("SET chaos.session = ", r.number)); err == nil {
			*taggedNumber = r.number
		}
	}
	return conn, err
}

// prefixedRow scans the first column of a row into first.
type prefixedRow struct {
	pgx.Row
	first any
}

func (r prefixedRow) Scan(destinations ...any) error {
	return r.Row.Scan(append([]any{r.first}, destinations...)...)
}
