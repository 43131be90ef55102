import django
from django.core.management import call_command
from django.db import IntegrityError, connection, transaction

django.setup()
from django.contrib.auth.models import Group, User

call_command("migrate", "auth", "0001", verbosity=0, skip_checks=True)
call_command("migrate", verbosity=0, skip_checks=True)

group, is_created = Group.objects.get_or_create(name="staff")
assert is_created and not Group.objects.get_or_create(name="staff")[1]
for number in range(10):
    user = User.objects.create(username=f"user{number}")
    user.groups.add(group)
    assert group.user_set.count() == number + 1
    with connection.cursor() as cursor:
        cursor.execute("SELECT (current_setting('slipstream_gateway.is_routed', true) IS NOT NULL), count(*), current_setting('timezone') FROM auth_user")
        assert cursor.fetchone() == (True, number + 1, "UTC")

with transaction.atomic():
    User.objects.select_for_update().filter(username="user0").update(email="first@example.com")
    try:
        with transaction.atomic():
            User.objects.create(username="user1")
        raise AssertionError("a duplicate was accepted")
    except IntegrityError:
        pass
assert User.objects.get(email="first@example.com").username == "user0"

# Outside a transaction the iterator is a WITH HOLD cursor.
for user in User.objects.iterator(chunk_size=3):
    user.first_name = "renamed"
    user.save()
assert User.objects.filter(first_name="renamed").count() == 10

call_command("migrate", "auth", "0003", verbosity=0, skip_checks=True)
call_command("migrate", verbosity=0, skip_checks=True)
assert User.objects.all().delete()[1]["auth.User"] == 10 and not User.objects.exists()
print("ok")
