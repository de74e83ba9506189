"""Runs every pattern and prints its outcomes as one line of JSON. See patternResult in ../../../orm_test.go."""

import importlib
import json
import os
from collections.abc import Callable, Iterable

import django
from django.conf import settings
from django.db import Error, connection, transaction

Pattern = Callable[[], object]


def encode_value(value: object) -> object:
    """Return the JSON form of a value that the module json cannot encode. It evaluates a QuerySet."""
    return list(value) if isinstance(value, Iterable) else str(value)


def run_pattern(pattern: Pattern) -> dict[str, str]:
    """Return the answer of pattern, or its database error."""
    try:
        return {"answer": json.dumps(pattern(), default=encode_value, sort_keys=True)}
    except (Error, connection.Database.Error) as error:  # QuerySet.iterator raises the error of the driver.
        cause = error.__cause__ or error
        return {"sqlstate": str(getattr(cause, "pgcode", None) or getattr(cause, "sqlstate", None)), "message": str(error)}


def run_and_roll_back(pattern: Pattern) -> dict[str, str]:
    """Run pattern in a transaction, as ATOMIC_REQUESTS does, and discard its writes."""
    with transaction.atomic():
        outcome = run_pattern(pattern)
        transaction.set_rollback(True)
    return outcome


def run_all_patterns() -> None:
    """Connect as libpq's variables say, and run the reads and then the writes."""
    database = {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}
    settings.configure(DATABASES={"default": database}, INSTALLED_APPS=["django_patterns"], USE_TZ=True, TIME_ZONE="UTC",
                       DEFAULT_AUTO_FIELD="django.db.models.BigAutoField")
    django.setup()
    for module_name in ("reads", "writes"):  # Models cannot be imported before django.setup.
        for name, pattern in importlib.import_module(f"django_patterns.{module_name}").PATTERNS.items():
            print(json.dumps({"name": name, "outcomes": [run_and_roll_back(pattern), run_pattern(pattern)]}))


run_all_patterns()
