# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a batch script does not succeed past a run that has not finished.
# Happens: A script traps the warning, and has `RUN & wait`. The warning reaches it before the run, and ends the `wait`. It makes its marker and gives 0.
#   The next submission skips the run, and gives 0 with 30 of 60 lines.
# Cause: The guard acts only when the run ends.
# Control: The run is in the foreground.
. "$here/stopped.sh"
step="$run >out & wait"; [ -z "${CONTROL:-}" ] || step="$run >out"
printf '%s\n' 'trap "echo warned" USR1' '[ -e done ] && exit 0' "$step" 'touch done' >"$dir/script"; submit
within 30 test -d ../waiting && launcher=$(status 's["launcher_pid"]') && kill -USR1 $script || unsure "the job did not run"
[ -n "${CONTROL:-}" ] || within 30 gone $script
kill -USR1 "$launcher" && within 60 gone "$launcher" && ends 60 $script || unsure "the job did not stop"
again; ! is_half out || bug "status 0, with $(wc -l <out) of 60 lines"
holds "no half of an output"
