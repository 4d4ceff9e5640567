# Class: lost-data
# Promise: `remove`: "a running job is never removed". `only-time`: a pause costs only time.
# Happens: A launcher with a confirmed checkpoint is paused, as a scheduler suspends a job. `remove` on another machine waits 6 s, discards everything and gives 0.
# Control: The pause.
# Found by: a model that read the code while it mended related bugs
needs_root; needs unshare hostname
here=$lib/common build halves
# A socket in a shared directory leads nowhere from another machine.
afar() { unshare -mupf --mount-proc sh -ec 'hostname afar; mount --bind /dev/null "$0"; "$@"' "$dir/job/control.sock" timeout 60 "$ts" "$@"; }
start() {
  rm -f out "$dir/gate"
  "$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/halves" out "$dir/gate" >/dev/null & job=$!
  within 20 grep -q first out && checkpoint || unsure "no checkpoint"
}
start
afar status "$dir/job" || unsure "there is no other machine"
[ -n "${CONTROL:-}" ] || kill -STOP $job
afar remove "$dir/job"; removed=$?
kill -CONT $job; touch "$dir/gate"
ends 40 $job || unsure "the job did not end"
[ $removed = 125 ] && [ $status = 0 ] || bug "remove gave $removed; the job woke and gave $status"

start; kill -9 $job; wait $job
unshare -mupf --mount-proc sh -ec 'hostname afar; "$@"' - "$ts" remove "$dir/job" --force
[ ! -e "$dir/job/record" ] || bug "a job whose launcher was killed elsewhere cannot be removed"
holds "remove was refused, and the job finished"
