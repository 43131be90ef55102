package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/serverlog"
	"slipstream/internal/rawsocket"
)

// ChildDirectory is Config.Directory as the programs started by Server.NewCommand see it.
//
// PostgreSQL refuses to run as root, and the unprivileged account often cannot traverse the
// parents of a directory that root chose. An inherited descriptor needs no access to them. It
// also keeps the socket path within the kernel's limit of 107 bytes.
const ChildDirectory = "/proc/self/fd/3"

const defaultPort = 5432

// Config describes one server.
type Config struct {
	Installation Installation
	// Directory holds data/, socket/ and postgres.log.
	Directory string
	// Superuser is the name of the bootstrap superuser. The default is "postgres".
	Superuser string
	// Port is the TCP port on 127.0.0.1. With zero the server listens only on its Unix socket,
	// which trusts every connection and is accessible only to the server's account and root.
	Port int
	// HostAuthentication is the pg_hba.conf method for TCP connections. The default is scram-sha-256.
	HostAuthentication string
	// Settings are server parameters. ALTER SYSTEM overrides them.
	Settings map[string]string
	// InitdbArguments follow, and so override, the defaults: encoding UTF8 and locale C.
	InitdbArguments []string
	// FirstOID, unless it is zero, is where Initialize lets the OID counter start.
	FirstOID uint32
	// RecoversByPromotion ends a crash recovery without waiting for a checkpoint, on a new timeline.
	// It needs wal_level = replica and hot_standby = off.
	RecoversByPromotion bool
	// CapturesLog passes the server's log through Server.Log, which overrides serverlog.FixedSettings.
	CapturesLog bool
	// KeepsSnapshotsInMemory makes exports of snapshots cheaper. Their errors then have to reach Server.HandleExportError.
	KeepsSnapshotsInMemory bool
}

// Server is a PostgreSQL data directory and, between Start and its exit, the server on it.
type Server struct {
	config     Config
	directory  *os.File
	credential *syscall.Credential // nil unless this process runs as root
	log        *serverlog.Log      // nil without Config.CapturesLog
	// clusterName appears in the title of each of the server's processes and identifies them.
	clusterName atomic.Pointer[string]
	// programs has the process ids of RunProgram as its keys.
	programs sync.Map
	// killedChildren has the process ids that the latest Kill has stopped.
	killedChildren atomic.Pointer[[]int]

	sizeSettings atomic.Pointer[map[string]string]
	// settingsMutex guards postgresql.conf, and the arguments of WriteConfiguration and OverrideSettings.
	settingsMutex            sync.Mutex
	addedSettings, overrides map[string]string

	mutex   sync.Mutex
	process *os.Process
	exited  chan struct{}
	// markExited closes exited, and is idempotent.
	markExited func()
	// logCopied is closed when the log file has the lines of the latest run. It is nil without Config.CapturesLog.
	logCopied chan struct{}
	// snapshotDirectory is nil, or the locked directory in memory of the latest run.
	snapshotDirectory *os.File
}

// Open creates the server's directory if necessary. The caller must be its only user.
func Open(config Config) (*Server, error) {
	config.Superuser = cmp.Or(config.Superuser, "postgres")
	credential, err := findCredential()
	if err != nil {
		return nil, err
	}
	server := &Server{config: config, credential: credential, exited: make(chan struct{})}
	close(server.exited)
	if server.directory, err = server.openDirectory(); err != nil {
		return nil, err
	}
	if config.CapturesLog {
		if server.log, err = serverlog.New(cmp.Or(config.Settings["log_min_messages"], "warning")); err != nil {
			return nil, errors.Join(err, server.directory.Close())
		}
		if err = server.log.LimitProcesses(server.ListRunningProcesses); err != nil {
			return nil, errors.Join(err, server.log.Close(), server.directory.Close())
		}
	}
	return server, nil
}

// Log returns the log of all runs of the server, or nil without Config.CapturesLog.
func (s *Server) Log() *serverlog.Log { return s.log }

// openDirectory creates Config.Directory if necessary, and derives the cluster name from it.
func (s *Server) openDirectory() (*os.File, error) {
	for _, path := range []string{s.config.Directory, filepath.Join(s.config.Directory, "socket")} {
		if err := s.createPrivateDirectory(path); err != nil {
			return nil, fmt.Errorf("create the PostgreSQL directory: %w", err)
		}
	}
	var status syscall.Stat_t
	if err := syscall.Stat(s.config.Directory, &status); err != nil {
		return nil, fmt.Errorf("stat %s: %w", s.config.Directory, err)
	}
	s.clusterName.Store(new(fmt.Sprintf("slipstream-%x-%x", status.Dev, status.Ino)))
	return os.Open(s.config.Directory)
}

func (s *Server) getClusterName() string { return *s.clusterName.Load() }

// RestoreDirectory does nothing unless Config.Directory has been removed or replaced since Open.
// Then it kills the server and opens the directory again. SocketDirectory stays valid.
func (s *Server) RestoreDirectory() error {
	opened, err := s.directory.Stat()
	if err != nil {
		return err
	}
	if present, err := os.Stat(s.config.Directory); err == nil && os.SameFile(opened, present) {
		return nil
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.Kill()
	directory, err := s.openDirectory()
	if err != nil {
		return err
	}
	defer directory.Close()
	return syscall.Dup3(int(directory.Fd()), int(s.directory.Fd()), syscall.O_CLOEXEC)
}

// findCredential returns the unprivileged account that a root process runs PostgreSQL as.
func findCredential() (*syscall.Credential, error) {
	if os.Geteuid() != 0 {
		return nil, nil
	}
	account, err := user.Lookup("postgres")
	if err != nil {
		if account, err = user.Lookup("nobody"); err != nil {
			return nil, fmt.Errorf("PostgreSQL cannot run as root, and neither the account postgres nor nobody exists: %w", err)
		}
	}
	userID, userErr := strconv.ParseUint(account.Uid, 10, 32)
	groupID, groupErr := strconv.ParseUint(account.Gid, 10, 32)
	return &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}, errors.Join(userErr, groupErr)
}

func (s *Server) createPrivateDirectory(path string) error {
	return errors.Join(os.MkdirAll(path, 0o700), os.Chmod(path, 0o700), s.changeOwner(path))
}

func (s *Server) changeOwner(path string) error {
	if s.credential == nil {
		return nil
	}
	return os.Lchown(path, int(s.credential.Uid), int(s.credential.Gid))
}

// Close stops the server and releases the directory.
func (s *Server) Close() error {
	if s.Stop(); s.log != nil {
		_ = s.log.Close() // A memfd has nothing to flush.
	}
	return s.directory.Close()
}

// Installation returns the installation that the server runs from.
func (s *Server) Installation() Installation { return s.config.Installation }

// DataDirectory returns the path of PGDATA.
func (s *Server) DataDirectory() string { return filepath.Join(s.config.Directory, "data") }

// LogPath returns the path of the server's log.
func (s *Server) LogPath() string { return filepath.Join(s.config.Directory, "postgres.log") }

// Port returns the TCP port, which is also the number in the socket's name.
func (s *Server) Port() int { return cmp.Or(s.config.Port, defaultPort) }

// SocketDirectory returns the host parameter for Unix socket connections. It is valid until
// Close, for this process and for others of the same user.
func (s *Server) SocketDirectory() string {
	return fmt.Sprintf("/proc/%d/fd/%d/socket", os.Getpid(), s.directory.Fd())
}

// SocketPath returns the path of the Unix socket in SocketDirectory.
func (s *Server) SocketPath() string {
	return fmt.Sprintf("%s/.s.PGSQL.%d", s.SocketDirectory(), s.Port())
}

// DSN returns a connection URL for the superuser on the Unix socket.
func (s *Server) DSN(database string) string {
	parameters := url.Values{
		"host": {s.SocketDirectory()}, "port": {strconv.Itoa(s.Port())}, "user": {s.config.Superuser},
		"sslmode": {"disable"}, "target_session_attrs": {"any"},
	}
	return "postgres:///" + url.PathEscape(database) + "?" + parameters.Encode()
}

// ParseTrustedDSN parses the DSN of a socket without authentication. It ignores the variables that require some, which are meant for the primary.
func ParseTrustedDSN(dsn string) (*pgx.ConnConfig, error) {
	config, err := pgx.ParseConfig(dsn)
	if err == nil {
		config.RequireAuth, config.ChannelBinding = "", "disable"
	}
	return config, err
}

// Connect opens a superuser connection with the given session parameters.
func (s *Server) Connect(ctx context.Context, database string, parameters map[string]string, options ...ConnectOption) (*pgx.Conn, error) {
	config, err := ParseTrustedDSN(s.DSN(database))
	if err != nil {
		return nil, err
	}
	config.RuntimeParams = parameters // Also discards PGOPTIONS, which is meant for the primary.
	for _, applyOption := range options {
		applyOption(config)
	}
	return pgx.ConnectConfig(ctx, config)
}

// ConnectOption changes the configuration of one connection.
type ConnectOption func(*pgx.ConnConfig)

// UseRawSocket is the ConnectOption for a connection with many round trips a second: see package rawsocket.
func UseRawSocket(config *pgx.ConnConfig) { config.DialFunc = rawsocket.WrapDial(config.DialFunc) }

// NewCommand prepares one of the installation's programs to run as the server's account, with
// the server's directory at ChildDirectory.
func (s *Server) NewCommand(ctx context.Context, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, s.config.Installation.GetProgramPath(program), arguments...)
	command.Dir = "/"
	command.ExtraFiles = []*os.File{s.directory}
	command.Env = []string{"LC_ALL=C"}
	for _, variable := range os.Environ() {
		// The other variables can hold the primary's password.
		if name, _, _ := strings.Cut(variable, "="); name == "PATH" || name == "LD_LIBRARY_PATH" || name == "LOCPATH" || name == "TZ" {
			command.Env = append(command.Env, variable)
		}
	}
	command.SysProcAttr = &syscall.SysProcAttr{Credential: s.credential, Setpgid: true}
	return command
}

// ReadDataVersion returns the major version of the data directory, or zero if there is none.
func (s *Server) ReadDataVersion() (int, error) {
	content, err := os.ReadFile(filepath.Join(s.DataDirectory(), "PG_VERSION"))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return strconv.Atoi(strings.TrimSpace(string(content)))
}

// Initialize replaces the data directory, if there is one, with a new and empty one. The
// directory appears atomically, but is on disk only after Sync.
func (s *Server) Initialize(ctx context.Context) error {
	s.Kill()
	if err := s.RestoreDirectory(); err != nil {
		return err
	}
	// A killed parent can leave an initdb running, so each attempt has its own directory.
	abandoned, _ := fs.Glob(os.DirFS(s.config.Directory), "data.*") // Fails only for a malformed pattern.
	for _, path := range abandoned {
		_ = os.RemoveAll(filepath.Join(s.config.Directory, path))
	}
	name := fmt.Sprintf("data.%d", os.Getpid())
	staging := filepath.Join(s.config.Directory, name)
	if err := os.Rename(s.DataDirectory(), staging); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.RemoveAll(staging); err != nil {
		return err
	}
	arguments := append([]string{
		"--pgdata", ChildDirectory + "/" + name, "--username", s.config.Superuser,
		"--auth", "trust", "--encoding", "UTF8", "--locale", "C", "--no-sync",
	}, s.config.InitdbArguments...)
	if output, err := s.RunProgram(ctx, "initdb", arguments...); err != nil {
		return markInterruption(fmt.Errorf("initdb in %s: %w: %s", s.config.Directory, err, getLastLines(output)), err, output)
	}
	if s.config.FirstOID != 0 {
		if err := s.resetOIDCounter(ctx, name); err != nil {
			return err
		}
	}
	return os.Rename(staging, s.DataDirectory())
}

// ResetOIDCounter moves the OID counter to Config.FirstOID. It fails unless the server has shut down cleanly.
// An interruption would damage the data directory, so ctx does not end it.
func (s *Server) ResetOIDCounter(ctx context.Context) error {
	return s.resetOIDCounter(context.WithoutCancel(ctx), "data")
}

func (s *Server) resetOIDCounter(ctx context.Context, directoryName string) error {
	if output, err := s.RunProgram(ctx, "pg_resetwal", "--next-oid", fmt.Sprint(s.config.FirstOID), ChildDirectory+"/"+directoryName); err != nil {
		return markInterruption(fmt.Errorf("pg_resetwal in %s: %w: %s", s.config.Directory, err, getLastLines(output)), err, output)
	}
	return nil
}

// Sync flushes the whole data directory to disk.
func (s *Server) Sync(ctx context.Context) error {
	if output, err := s.RunProgram(ctx, "initdb", "--sync-only", "--pgdata", ChildDirectory+"/data"); err != nil {
		return fmt.Errorf("sync %s: %w: %s", s.DataDirectory(), err, getLastLines(output))
	}
	return s.directory.Sync()
}

func getLastLines(output []byte) string {
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	return strings.Join(lines[max(0, len(lines)-6):], "\n")
}
