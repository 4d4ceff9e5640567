# Class: wrong-answer
# Needs: a rare fault or timing
# Promise: `stop` and `only-time`: if the signal may have killed a child, what the program made of that is not kept.
# Happens: The program runs `producer | sort >sorted` by `system`. The job is stopped, and the producer gets its SIGTERM 0.7 s before the launcher,
#   which is within the second that is allowed for. The shell gives sort's status 0. A periodic checkpoint commits in between. `resume` then answers
#   for 30 of 60 lines, with status 0. A command that catches SIGTERM and exits with a small status passes in the same way.
# Cause: crates/origin/src/process/placeholder/mod.rs:229 notes a Break only if the command itself was killed, or gave over 128. So Doubts does not
#   hold this checkpoint back, though check_bystanders would refuse the same state. Only read; the control fits.
# Fix: Note a Break at the end of every command, or whenever the tracer sees a descendant get a signal that stops jobs.
# Control: The launcher gets its signal first.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
cat >../producer <<'END'
seq 30
[ -e ../pid ] || { echo $$ >../pid; exec sleep 60; }
seq 30
END
"$ts" run --nodes 2 --job-dir "$dir/kept" --checkpoint-every 200ms --rerun-children -- "$dir/job" &
job=$!
within 30 test -s ../pid || unsure "the job did not start"
sleep 1
producer=$(cat ../pid)
if [ -z "${CONTROL:-}" ]; then kill "$producer"; sleep .7; kill $job; else kill $job; sleep .7; kill "$producer"; fi
ends 30 $job || unsure "the job did not stop"
[ "$status" = 143 ] || unsure "the stop gave $status"
timeout 80 "$ts" resume "$dir/kept" --rerun-children || unsure "resume gave $?"
[ "$(cat count)" = 60 ] || bug "status 0, and the program counted $(cat count) of 60 lines"
holds "it counted 60 lines"
