# Class: wrong-answer
# Needs: plain use
# Promise: `only-time`, docs/launching.md: a script is ended before any step that is not for the run's sake changes a file.
# Happens: REGRESSION, in a build before 0.3.0. A script keeps the run's status, tests it only to print a warning, and has a `$(date)` anywhere later. Its run is stopped.
#   It makes its marker beside 30 of 60 lines, and the next submission skips the run and gives 0. It may submit the next stage too.
# Cause: guard/rehearsal/mod.rs (b85d1752): `!leave.heeds && first.has_guessed && decides_by_status` lets it go on, though the copy ran to its end with 0. Read, and the control fits.
# Fix: Believe the text only if the copy has not come to the test: it ended early, or with another status than 0.
# Control: There is no `$(date)`.
# Repeats: 2 of 2 runs; the control 0 of 1. An earlier build holds.
. "$here/stopped.sh"
when='$(date)'; [ -z "${CONTROL:-}" ] || when=now
first 's=a; [ -e $s.done ] && exit 0\nRUN >out; rc=$?\nif [ $rc -ne 0 ]; then echo "warning: status $rc"; fi\necho "ended '"$when"'"\ntouch $s.done'
again
! is_half out || bug "the next submission gave 0 with $(wc -l <out) of 60 lines"
holds "the run was finished"
