package bench

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"slipstream/internal/cluster"
	"slipstream/internal/lab/workload"
	"slipstream/internal/loopback"
	"slipstream/internal/router"
	"slipstream/internal/subprocess"
)

const (
	endpointRouter    = "router"
	endpointPgBouncer = "pgbouncer"
	// nobodyID runs PgBouncer, which refuses to run as root.
	nobodyID = 65534
	// unpreparedQueries makes pgx send each query as an unnamed statement, which every version of PgBouncer can pool.
	unpreparedQueries = "&default_query_exec_mode=exec"
)

// endpoint is one address for all replicas.
type endpoint struct {
	name, dsn string
	// processID is that of the router or of PgBouncer.
	processID int
}

func (r *run) getRouterEndpoint() endpoint {
	return endpoint{endpointRouter, r.cluster.Routers[0].DSN() + unpreparedQueries, r.cluster.Routers[0].PID()}
}

// startPooler starts the usual alternative to a router: PgBouncer in transaction mode, in front of an HAProxy that checks the replicas' readiness.
func (r *run) startPooler() (_ endpoint, stop func(), err error) {
	ctx, cancel := context.WithCancel(r.ctx)
	var exits []<-chan struct{}
	stop = func() {
		cancel()
		for _, exited := range exits {
			<-exited
		}
	}
	defer func() {
		if err != nil {
			stop()
		}
	}()
	var addresses [2]string
	for index := range addresses {
		port, err := r.cluster.AllocatePort()
		if err != nil {
			return endpoint{}, stop, err
		}
		addresses[index] = loopback.FormatAddress(port)
	}
	dsn, err := url.Parse(r.cluster.Routers[0].DSN() + unpreparedQueries)
	if err != nil {
		return endpoint{}, stop, err
	}
	dsn.Host = addresses[1]
	var processID int
	for _, arguments := range [][]string{
		{formatHAProxyConfig(addresses[0], r.cluster.Replicas), "haproxy", "-db", "-f"},
		{formatPgBouncerConfig(dsn, addresses[0], len(r.cluster.Replicas)), "pgbouncer"},
	} {
		var exited <-chan struct{}
		if processID, exited, err = r.startProgram(ctx, arguments[0], arguments[1], arguments[2:]...); err != nil {
			return endpoint{}, stop, err
		}
		exits = append(exits, exited)
	}
	err = retryUntilSuccess(ctx, reconnectInterval, time.Minute, func(ctx context.Context) error { return workload.Exec(ctx, dsn.String(), "SELECT") })
	return endpoint{endpointPgBouncer, dsn.String(), processID}, stop, err
}

// formatHAProxyConfig has the checks of deploy/haproxy.cfg, and also ends the sessions of a replica that fails them.
func formatHAProxyConfig(address string, replicas []*cluster.Node) string {
	var config strings.Builder
	fmt.Fprintf(&config, `listen replicas
    bind %s
    mode tcp
    balance leastconn
    timeout connect 1s
    timeout client 1h
    timeout server 1h
    timeout check 1s
    retries 3
    option redispatch 1
    option httpchk GET /readyz
    default-server check inter 250ms fall 1 rise 2 on-marked-down shutdown-sessions
`, address)
	for _, replica := range replicas {
		_, adminPort, _ := net.SplitHostPort(replica.AdminAddress)
		fmt.Fprintf(&config, "    server %s %s port %s\n", replica.Name, replica.ListenAddress, adminPort)
	}
	return config.String()
}

func formatPgBouncerConfig(dsn *url.URL, serverAddress string, replicaCount int) string {
	host, port, _ := net.SplitHostPort(serverAddress)
	password, _ := dsn.User.Password()
	return fmt.Sprintf(`[databases]
* = host=%s port=%s user=%s password=%s
[pgbouncer]
listen_addr = %s
listen_port = %s
unix_socket_dir =
auth_type = any
pool_mode = transaction
default_pool_size = %d
max_client_conn = 10000
server_login_retry = 1
log_connections = 0
log_disconnections = 0
`, host, port, dsn.User.Username(), password, dsn.Hostname(), dsn.Port(), replicaCount*router.DefaultPoolSize)
}

// startProgram runs a server until ctx ends. Its last argument is the path of config.
func (r *run) startProgram(ctx context.Context, config, name string, arguments ...string) (processID int, exited <-chan struct{}, err error) {
	program, err := findProgram(name)
	if err != nil {
		return 0, nil, err
	}
	configFile, err := os.OpenFile(filepath.Join(r.cluster.Directory, name+".conf"), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return 0, nil, err
	}
	defer configFile.Close()
	if _, err := configFile.WriteString(config); err != nil {
		return 0, nil, err
	}
	logFile, err := os.Create(filepath.Join(r.cluster.Directory, "logs", name+".log"))
	if err != nil {
		return 0, nil, err
	}
	defer logFile.Close()
	command := exec.CommandContext(ctx, program, append(arguments, "/proc/self/fd/3")...) // The other user cannot enter the directory.
	command.Stdout, command.Stderr, command.ExtraFiles = logFile, logFile, []*os.File{configFile}
	if command.SysProcAttr = (&syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}); os.Geteuid() == 0 {
		command.SysProcAttr.Credential = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
		if err := configFile.Chown(nobodyID, nobodyID); err != nil {
			return 0, nil, err
		}
	}
	finished := make(chan struct{})
	if err := subprocess.Start(command, func(error) { close(finished) }); err != nil {
		return 0, nil, err
	}
	return command.Process.Pid, finished, nil
}

func findProgram(name string) (string, error) {
	for _, path := range []string{name, "/usr/sbin/" + name} {
		if program, err := exec.LookPath(path); err == nil {
			return program, nil
		}
	}
	return "", fmt.Errorf("the comparison needs the program %s, which is not installed", name)
}
