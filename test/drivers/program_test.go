package drivers_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// debianPython has Debian's Python packages, whichever python3 is first in PATH.
	debianPython  = "/usr/bin/python3"
	debianJDBCJar = "/usr/share/java/postgresql.jar"
)

// program is a running client.
type program struct {
	command *exec.Cmd
	input   io.WriteCloser
	lines   *bufio.Scanner
}

// listVariables returns an environment with libpq's variables for the connection.
func (e *environment) listVariables() []string {
	config := e.buildConfig()
	return append(os.Environ(), "PGSSLMODE=require", "PGHOST="+config.Host, fmt.Sprint("PGPORT=", config.Port),
		"PGUSER="+config.User, "PGPASSWORD="+config.Password, "PGDATABASE="+config.Database)
}

func (e *environment) startProgram(path string, arguments ...string) *program {
	command := exec.CommandContext(e.ctx, path, arguments...)
	var standardError strings.Builder
	command.Env, command.Stderr = e.listVariables(), &standardError
	input, err := command.StdinPipe()
	require.NoError(e.t, err)
	output, err := command.StdoutPipe()
	require.NoError(e.t, err)
	require.NoError(e.t, command.Start())
	e.t.Cleanup(func() {
		if err := errors.Join(input.Close(), command.Wait()); err != nil || e.t.Failed() {
			e.t.Errorf("%s ended with %v: %s", path, err, &standardError)
		}
	})
	return &program{command: command, input: input, lines: bufio.NewScanner(output)}
}

// sendRequest returns the next line of output.
func (p *program) sendRequest(request string) (string, error) {
	if _, err := fmt.Fprintln(p.input, request); err != nil {
		return "", err
	}
	if !p.lines.Scan() {
		return "", fmt.Errorf("%s has exited", p.command.Path)
	}
	return p.lines.Text(), nil
}

// startClient starts a program of testdata, which reads round numbers and prints reports.
func (e *environment) startClient(accountID int, path string, arguments ...string) runRound {
	client := e.startProgram(path, append(arguments, strconv.Itoa(accountID))...)
	return func(round int) (string, error) { return client.sendRequest(strconv.Itoa(round)) }
}

func (e *environment) isSuccessful(path string, arguments ...string) bool {
	return exec.CommandContext(e.ctx, path, arguments...).Run() == nil
}

func startPsycopg(e *environment, accountID int) runRound {
	if !e.isSuccessful(debianPython, "-c", "import psycopg") {
		return nil
	}
	return e.startClient(accountID, debianPython, "testdata/psycopg_client.py")
}

func startNodePostgres(e *environment, accountID int) runRound {
	if !e.isSuccessful("node", "--check", "testdata/node_modules/pg/lib/index.js") {
		return nil
	}
	return e.startClient(accountID, "node", "--no-deprecation", "testdata/node_client.js")
}

func startJDBC(e *environment, accountID int) runRound {
	if _, err := os.Stat(debianJDBCJar); err != nil || !e.isSuccessful("javac", "-version") {
		return nil
	}
	return e.startClient(accountID, "java", "-XX:+UseSerialGC", "-cp", debianJDBCJar, "testdata/JdbcClient.java")
}

// psqlRound is a format of the round and the account. It prints the table's description, the notes and the duplicate's SQLSTATE.
const psqlRound = `\copy notes (customer_id, tenant_id, account_id, moods) from pstdin csv
%[1]d,%[1]d,%[2]d,"{sad,happy}"
\.
INSERT INTO notes (customer_id, tenant_id, account_id) VALUES (%[1]d, %[1]d, %[2]d);
\d notes
\copy (SELECT 'report', count(*), min(moods::text), min(created) FROM notes WHERE account_id = %[2]d) to pstdout (delimiter '|')
\echo :LAST_ERROR_SQLSTATE`

func startPsql(e *environment, accountID int) runRound {
	arguments := []string{"--no-psqlrc", "--quiet", "--no-align", "--set=VERBOSITY=sqlstate"}
	psql := e.startProgram(e.installation.GetProgramPath("psql"), arguments...)
	_, err := psql.sendRequest(`SET search_path = app; SET TIME ZONE 'Asia/Tokyo'; \echo`)
	require.NoError(e.t, err)
	canceled := e.cancelPsql(arguments)
	return func(round int) (string, error) {
		var description strings.Builder
		line, err := psql.sendRequest(fmt.Sprintf(psqlRound, round, accountID))
		for ; err == nil && !strings.HasPrefix(line, "report|"); line = psql.lines.Text() {
			if description.WriteString(line); !psql.lines.Scan() {
				return description.String(), io.ErrUnexpectedEOF
			}
		}
		if !strings.Contains(description.String(), "moods|mood[]") || !strings.Contains(description.String(), `"notes_pkey" PRIMARY KEY`) ||
			!psql.lines.Scan() {
			return description.String(), err
		}
		return strings.NewReplacer("report|", "", "{", "", "}", "").Replace(line) + "|" + psql.lines.Text() + "|" + canceled, err
	}
}

// cancelPsql returns the SQLSTATE after Ctrl-C. It needs its own psql, because one without a terminal then exits.
func (e *environment) cancelPsql(arguments []string) string {
	const sql = "SELECT pg_sleep(61)"
	command := exec.CommandContext(e.ctx, e.installation.GetProgramPath("psql"), append(arguments, "--command="+sql)...)
	var output strings.Builder
	command.Env, command.Stderr = e.listVariables(), &output
	require.NoError(e.t, command.Start())
	// A session reads the catalogs of one shard, so each attempt needs a new one.
	require.Eventually(e.t, func() (isRunning bool) {
		conn := e.openConnection()
		defer conn.Close(e.ctx)
		return conn.QueryRow(e.ctx, "SELECT true FROM pg_stat_activity WHERE query = $1 AND state = 'active'", sql).Scan(&isRunning) == nil
	}, time.Minute, roundInterval)
	require.NoError(e.t, command.Process.Signal(os.Interrupt))
	require.Error(e.t, command.Wait())
	words := strings.Fields(output.String())
	return words[len(words)-1]
}
