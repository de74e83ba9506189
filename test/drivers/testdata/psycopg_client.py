"""Runs one round for each line of input. See runRound in ../drivers_test.go."""

import enum
import sys
import threading
from typing import Any

import psycopg
from psycopg.types.enum import EnumInfo, register_enum

CANCEL_INTERVAL_SECONDS = 0.2
Mood = enum.Enum("Mood", ["sad", "happy"])
Connection = psycopg.Connection[tuple[Any, ...]]


def get_sqlstate(connection: Connection, sql: str, values: list[Any]) -> str:
    """Return the SQLSTATE with which sql fails, or an empty string."""
    try:
        connection.execute(sql, values, prepare=True)
    except psycopg.Error as error:
        return str(error.sqlstate)
    return ""


def cancel_sleep(connection: Connection) -> str:
    """Return the SQLSTATE of a canceled statement."""
    is_finished = threading.Event()

    def send_cancel_requests() -> None:
        while not is_finished.wait(CANCEL_INTERVAL_SECONDS):
            connection.cancel()

    thread = threading.Thread(target=send_cancel_requests)
    thread.start()
    sqlstate = get_sqlstate(connection, "SELECT pg_sleep(%s)", [60])
    is_finished.set()
    thread.join()
    return sqlstate


def run_rounds(connection: Connection, account_id: int) -> None:
    """Print one report for each round number on standard input."""
    connection.execute("SET search_path = app")
    connection.execute("SELECT set_config('TimeZone', %s, false)", ["Asia/Tokyo"])
    mood_info = EnumInfo.fetch(connection, "mood")
    assert mood_info is not None
    register_enum(mood_info, connection, Mood)
    for line in sys.stdin:
        values = [int(line), int(line), account_id, list(Mood)]
        with connection.transaction(), connection.cursor() as cursor:
            with cursor.copy("COPY notes (customer_id, tenant_id, account_id, moods) FROM STDIN") as copy:
                copy.write_row(values)
        duplicate = get_sqlstate(connection, "INSERT INTO notes (customer_id, tenant_id, account_id, moods) VALUES (%b, %b, %b, %b)", values)
        rows = connection.execute(
            "SELECT moods, created::text FROM notes WHERE account_id = %b AND moods = %b", values[2:], prepare=True, binary=True
        ).fetchall()
        moods, created = rows[-1]
        print(len(rows), ",".join(mood.name for mood in moods), created, duplicate, cancel_sleep(connection), sep="|", flush=True)


if __name__ == "__main__":
    with psycopg.connect("", autocommit=True) as router_connection:
        run_rounds(router_connection, int(sys.argv[1]))
