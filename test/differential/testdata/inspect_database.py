"""Prints the models that Django's inspectdb derives from the database with the given port and name."""
import sys

import django
from django.conf import settings
from django.core.management import call_command

port, database = sys.argv[1:]
settings.configure(USE_TZ=True, DATABASES={"default": {
    "ENGINE": "django.db.backends.postgresql", "HOST": "127.0.0.1", "PORT": port, "NAME": database,
    "OPTIONS": {"options": "-c search_path=public,sales"}}})
django.setup()
call_command("inspectdb", include_views=True, include_partitions=True)
