# Class: broken-promise
# Needs: an ordinary fault
# Promise: `stop`: a hang-up stops the job with 129, and no work is lost. `reader-leaves`: `resume` then gives the rest.
# Happens: `tessellate run --binary ...` leads its terminal's session, as under `ssh -t HOST COMMAND`, `tmux new COMMAND` or after `exec`. The terminal hangs up.
#   The job should stop. It runs to its end, discards all of its output, removes its checkpoint, and gives 0.
# Cause: crates/wrap/src/signals.rs:113 drops every signal from the kernel, since a terminal's "reaches all of them". A hang-up reaches only the session's leader. Read, and the control confirms it.
# Fix: pass a SIGHUP on even if the kernel sent it.
# Control: no `--binary`.
# Repeats: 4 of 4 runs; the control holds in 3 of 3
# Found by: a model that tested pipelines under Slurm and over ssh, and wrote none of the code
# Limit: 240
echo '$| = 1; print "$_\n" for 1..30; mkdir "../waiting"; select undef, undef, undef, 0.01 until -e "../go"; print "$_\n" for 31..60' >tool
binary=(--binary perl); [ -z "${CONTROL:-}" ] || binary=()
mkfifo "$dir/line"
python3 -c 'import os, pty, sys
pid, terminal = pty.fork()
if pid == 0:
    os.execv(sys.argv[2], sys.argv[2:])
open(sys.argv[1]).read()
os.close(terminal)
sys.exit(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))' "$dir/line" "$ts" run --nodes 2 --job-dir "$dir/job" "${binary[@]}" -- perl tool & job=$!
within 30 test -d ../waiting; has_run=$?
echo >"$dir/line"
within 10 gone $job; touch ../go
ends 30 $job && [ $has_run = 0 ] || unsure "the job did not run, or did not end"
[ $status = 129 ] || bug "the status is $status, and $("$ts" jobs --json | grep -c '"directory"') jobs are left to give the output"
holds "it stopped with 129"
