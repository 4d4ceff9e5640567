# Class: lost-data
# Needs: a nearly full disk
# Promise: `confirmed-kept`: what was written before a checkpoint is never undone.
# Happens: With `2>err`, a job writes a count there, and more than half of the room that is free in its directory. It is stopped, and the same command empties
#   the file. There is a warning, but the status is 0, and the count is nowhere.
# Cause: crates/streams/src/errors/copy.rs keeps no copy that large, and the shell empties the file before the launcher starts.
# Control: The job's directory has room.
if [ $$ != 1 ]; then
  needs_root; needs unshare python3
  exec unshare --mount --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
. "$here/turns.sh"
size=64M; [ -z "${CONTROL:-}" ] || size=256M
mkdir -m 700 ../job; mount -t tmpfs -o size=$size,mode=700 none ../job || unsure "no tmpfs"
pass reads=100
begin 'meet reads=100' 'sh dd if=/dev/zero bs=1M count=40 status=none >&2; echo >&2' 'meet two'
save_at two; stop; run
within 40 eval '[ "$(status "s[\"state\"], s[\"launcher_pid\"]")" = "running $job" ] || gone $job' || unsure "it did not go on"
pass two; ends 40 $job || unsure "the job did not end"
grep -a '^tessellate: ' "$dir/err"
[ $status != 125 ] || holds "the job halted"
[ $status = 0 ] || unsure "status $status"
has_said reads=100 || bug "status 0, and the count is missing"
holds "the count is there"
