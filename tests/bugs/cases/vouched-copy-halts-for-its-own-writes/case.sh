# Class: broken-promise
# Needs: an ordinary fault
# Promise: `old-directory`: "If the job's files have not changed since the copy was made, go on with `tessellate resume DIR --trust-copy`". 0.2.0 does.
# Happens: Since its checkpoint a job has removed a scratch directory and rewritten its output. Its launcher is killed, and the whole project is moved by `cp -a`.
#   `resume --trust-copy` halts: "the job had scratch locked at its checkpoint ... and another process has changed out". Nobody has. A lock, a SQLite database in
#   WAL mode, or a removed link or FIFO does the same. `--keep-new-files` gets past it, but vouches for more than the user knows.
# Cause: crates/rollback/src/restore/turns.rs takes another inode at a name for another process's write, even with the length and time that the job left.
#   Inferred from the messages and the control.
# Fix: Judge a file with another inode by its imprint, as for `copied-job-without-a-checkpoint-appends-twice`.
# Control: CONTROL=1 does not copy the project.
# Found by: a model that tested backups and upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
needs perl
program='sub put { open F, ">out"; print F @_; close F } sub await { warn "at $_[0]\n"; select undef, undef, undef, 0.02 until -e "$ARGV[0]/$_[0]" }
  mkdir "scratch"; put 1; await "one"; rmdir "scratch"; put 22; await "two"'
mkdir project
env -C project "$ts" run --nodes 2 --job-dir job --checkpoint-every 1h -- perl -e "$program" "$dir" >/dev/null 2>"$dir/err" & job=$!
within 20 grep -q "at one" "$dir/err" && "$ts" checkpoint project/job || unsure "no checkpoint"
touch "$dir/one"; within 20 grep -q "at two" "$dir/err" || unsure "it did not get on"
daemons=$(cat /proc/$job/task/*/children)
kill -9 $job; ends 10 $job
for pid in $daemons; do within 20 gone $pid || unsure "a daemon stays"; done
[ -n "${CONTROL:-}" ] || { mv project former && cp -a former project && rm -r former; } || unsure "cannot copy it"
touch "$dir/two"
timeout 60 "$ts" resume project/job --trust-copy >/dev/null 2>"$dir/err"; status=$?
[ $status != 125 ] || bug "it halted: $(tail -n 1 "$dir/err" | sed "s,$PWD/,,g")"
[ "$status $(cat project/out)" = "0 22" ] || unsure "it gave $status"
holds "the copy went on"
