"""Adds a column to the table invoices, and creates a sharded table."""

import sqlalchemy
from alembic import op

revision = "add_rank"
down_revision = None


def upgrade() -> None:
    op.add_column("invoices", sqlalchemy.Column("alembic_rank", sqlalchemy.Integer, nullable=False, server_default="7"))
    op.create_table(
        "alembic_reminders",
        sqlalchemy.Column("id", sqlalchemy.BigInteger, primary_key=True),
        *(sqlalchemy.Column(name, sqlalchemy.BigInteger, nullable=False) for name in ("customer_id", "tenant_id", "account_id")),
    )
