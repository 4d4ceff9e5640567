# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a batch script does not succeed past a run that has not finished.
# Happens: As marker-after-an-ignored-stop-skips-the-run, but the script keeps the status, makes its marker, and only then fails.
# Cause: The guard lets a script go on that would fail by itself.
# Control: The script fails first.
mark='kept=$?; touch done; [ $kept = 0 ] || exit $kept'; [ -z "${CONTROL:-}" ] || mark='[ $? = 0 ] || exit; touch done'
. "$here/../marker-after-an-ignored-stop-skips-the-run/case.sh"
