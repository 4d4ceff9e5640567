# Class: hang
# Needs: plain use
# Promise: `no-hang`. `slurm`: a job survives pre-emption. `slight-faults`: a pause of 2 s loses no work.
# Happens: all processes of a `--binary` command get SIGTSTP, and later SIGCONT. The program stays stopped for ever, and `status` says "running".
#   In a real Slurm, `scontrol suspend` and `resume`, as gang scheduling and PreemptMode=SUSPEND do them, left 4 of 13 such jobs so. This case fixes the order of the signals.
# Cause: the wrapper, which traces the launcher, stops first. The launcher's SIGTSTP has a handler (crates/sys/src/inbox/rare.rs:65), so it waits for the tracer.
#   SIGCONT is read from the signalfd without the tracer, and overtakes it. The program gets SIGCONT and then SIGTSTP. Read, and the fixed order confirms it.
# Fix: keep the order of SIGTSTP and SIGCONT in the inbox, or have the wrapper drop a stop signal that a SIGCONT has overtaken. SIGTTIN and SIGTTOU take the same way.
# Control: no `--binary`.
# Repeats: 4 of 4 runs; the control holds in 3 of 3
# Found by: a model that tested pipelines under Slurm and over ssh, and wrote none of the code
# Limit: 240
echo '$| = 1; print "$_\n" for 1..30; mkdir "../waiting"; select undef, undef, undef, 0.01 until -e "../go"; print "$_\n" for 31..60' >tool
binary=(--binary perl); [ -z "${CONTROL:-}" ] || binary=()
set -m
"$ts" run --nodes 2 --job-dir "$dir/job" "${binary[@]}" -- perl tool >out & job=$!
set +m
within 30 test -d ../waiting || unsure "the job did not run"
# As Slurm does it, one process at a time. Ctrl-Z does the same within microseconds.
kill -TSTP $job; sleep .3; kill -TSTP -- -$job; sleep 1
kill -CONT -- -$job
sleep 2; touch ../go
within 30 gone $job || bug "30 s after SIGCONT the program is still stopped, at $(wc -l <out) of 60 lines"
cmp out <(seq 60) || unsure "the job failed"
holds "all 60 lines"
