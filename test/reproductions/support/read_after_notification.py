"""Usage: read_after_notification.py DSN ITERATION_COUNT ROW_QUERY STATEMENT...

A sender runs the STATEMENTs in one transaction, with the iteration number as %(id)s. The transaction must notify the channel jobs
with that number. After each notification, the listening session runs ROW_QUERY. Prints the number of iterations in which it found no row.
"""
import sys
import threading

import psycopg

dsn, iteration_count, row_query, statements = sys.argv[1], int(sys.argv[2]), sys.argv[3], sys.argv[4:]
listener, sender = psycopg.connect(dsn, autocommit=True), psycopg.connect(dsn)
listener.execute("LISTEN jobs")


def send_transaction(job_id: int) -> None:
    for statement in statements:
        sender.execute(statement, {"id": job_id})
    sender.commit()


missed_count = 0
for job_id in range(1, iteration_count + 1):
    thread = threading.Thread(target=send_transaction, args=(job_id,))
    thread.start()
    payload = next(listener.notifies()).payload
    if payload != str(job_id):
        sys.exit(f"expected the payload {job_id}, got {payload}")
    missed_count += listener.execute(row_query, {"id": job_id}).fetchone() is None
    thread.join()
print(missed_count)
