"""Runs the migrations in one transaction, under an advisory lock. It connects as libpq's variables say."""

import sqlalchemy
from alembic import context

with sqlalchemy.create_engine("postgresql+psycopg2://").connect() as connection:
    context.configure(connection=connection)
    with context.begin_transaction():
        context.execute("SELECT pg_advisory_xact_lock(hashtext('alembic'))")
        context.run_migrations()
