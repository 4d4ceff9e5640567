# Class: lost-job
# Needs: an ordinary fault
# Promise: `old-directory`: a copy "made by cp, rsync, tar" goes on with --trust-copy if the job's files have not changed since. `files`: what the job renamed
#   returns. `changed-input`: a new time or inode alone is accepted. `exit-status`: an error says what to do.
# Happens: After its checkpoint a job renames an older file, and its launcher is killed. The whole project, with the job's directory, is packed with plain
#   `tar` and unpacked at the same path. `resume --trust-copy` should go on. It halts with "restoring reads: it is missing", though the file is there, at the
#   name that the job gave it. Nothing tells the user that name.
# Cause: The log does not say where a file went. `by_looks` (crates/rollback/src/restore/survey.rs:134) seeks it by length and by time to the nanosecond,
#   and tar keeps whole seconds. Read, and the control confirms it. A renamed directory was seen to halt so with exact times too, probably since two of its
#   files had one length and time.
# Fix: Log the new name of each move, and follow those when no inode matches. At the least, name the candidates.
# Control: CONTROL=1 packs it with --format=posix, which keeps nanoseconds.
# Found by: a model that tested backups, restores and upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
needs tar
here=$lib/common build steps
echo precious >reads
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/steps" "append out one" "await ../go" "mv reads used" "await ../end" "append out two" >/dev/null & job=$!
within 20 grep -q one out && checkpoint || unsure "no checkpoint"
touch ../go; within 20 test -e used || unsure "the program did not go on"
kill -9 $job; wait $job; sleep 1
format=gnu; [ -z "${CONTROL:-}" ] || format=posix
cd "$dir" && tar --format=$format -cf backup.tar cwd job && rm -r cwd job && tar -xf backup.tar && cd cwd || unsure "cannot restore the project"
touch ../end
timeout 60 "$ts" resume "$dir/job" --trust-copy >/dev/null; status=$?
[ $status = 0 ] && [ "$(cat out used | xargs)" = "one two precious" ] || bug "resume --trust-copy gives $status"
holds "the job went on"
