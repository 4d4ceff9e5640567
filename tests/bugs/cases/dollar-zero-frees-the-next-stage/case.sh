# Class: wrong-answer
# Needs: plain use
# Promise: `only-time`, docs/launching.md: a script may submit itself, and is ended before any other step calls a server.
# Happens: REGRESSION, in a build before 0.3.0. After its run, a script has `$0` in a message, or in an awk program, and submits the NEXT stage. Its run is stopped.
#   The next stage is submitted all the same, and works on 30 of 60 lines.
# Cause: guard/heed.rs, `hands_itself_on` (b85d1752), takes any `$0` after the run for a sign that every `qsub` or `sbatch` submits the script itself. Read, and the control fits.
# Fix: Ask that the `$0` is in the submitting command's own pipeline, and outside single quotes.
# Control: There is no `$0`.
# Repeats: 2 of 2 runs; the control 0 of 1. An earlier build holds.
. "$here/stopped.sh"
printf '#!/bin/sh\ncp "$1" ../queued\n' >"$dir/bin/qsub"; chmod +x "$dir/bin/qsub"
echo 'wc -l <out' >"$dir/next.sh"
name='$0'; [ -z "${CONTROL:-}" ] || name=align
first 'cd . || exit\nRUN >out\necho "'"$name"': finished"\nqsub ../next.sh'
[ ! -e ../queued ] || bug "the next stage was submitted, and counts $(sh ../queued) of 60 lines"
holds "the next stage was not submitted"
