# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a batch script does not succeed past a run that has not finished.
# Happens: As marker-after-an-ignored-stop-skips-the-run, but the marker is not empty.
# Cause: crates/hosts/src/guard/steps.rs cannot tell `date >done` from another sample's result, and removes no data.
# Control: The script looks at no status.
mark='date >done'
. "$here/../marker-after-an-ignored-stop-skips-the-run/case.sh"
