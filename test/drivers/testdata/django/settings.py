"""A Django project that connects as libpq's variables say."""

import os

DATABASES = {"default": {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}}
INSTALLED_APPS = ["billing"]
SECRET_KEY = "unused"
USE_TZ = True
