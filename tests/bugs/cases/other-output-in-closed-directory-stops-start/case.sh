# Class: lost job
# Promise: docs/promises.md, `Finishes`
# Shows: the shell opens a file with `3>` or `1<>`, in a directory that is closed to the job's user, as before `sudo -u USER`. The job does not start. It names the file, and says to move it.
# Cause: a rollback reaches such a file by its name (`Tracker::was_given`). Only standard output that is opened just to write is held like a pipe's instead.
# Tried: taking such a file for one without a name. Recoveries and resumes then came out right, but a rollback silently dropped a line that another had appended.
#   By reading, the file would also be left out of the last sync and of the list of outputs. Not starting is safer.
needs_root; needs setpriv
chmod 755 "$dir"; cp "$ts" "$dir/tessellate"; install -d -m 700 -o 61001 "$dir/home"; cd "$dir/home"
run() { setpriv --reuid 61001 --regid 61001 --clear-groups env XDG_STATE_HOME="$PWD/state" timeout 30 "$dir/tessellate" run --nodes 2 --job-dir "$1" -- /bin/sh -c "$2"; }
out=$dir/closed/out; install -d -m 700 "$dir/closed"; install -m 644 -o 61001 /dev/null "$out"
run plain 'echo plain' >"$out" && grep -q plain "$out" || unsure "another user cannot run it here"
run third 'echo third >&3' 3>"$out" && grep -q third "$out" || bug "3> will not do"
run update 'echo update' 1<>"$out" && grep -q update "$out" || bug "1<> will not do"
holds "each file got its line"
