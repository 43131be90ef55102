"""Every Django application that ships migrations. libpq's variables give the connection."""

import os

SECRET_KEY = "test"
SITE_ID = 1
USE_TZ = True
INSTALLED_APPS = [
    "django.contrib." + name
    for name in ("admin", "auth", "contenttypes", "flatpages", "redirects", "sessions", "sites")
]
DATABASES = {"default": {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}}
