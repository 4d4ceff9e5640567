# Class: lost-data
# Needs: plain use
# Promise: `output-file`: it ends up whole after the same command, a resume or a takeover. `confirmed-kept`. `stop`: SIGTERM stops the job.
# Happens: a job `>out` has a standby of the user's own. SIGTERM stops it, and its last line says to run the same command. The standby has at once, and silently, gone on
#   with the stopped job. The same command is refused, but its shell has emptied the output. The standby ends with 0, and discards the checkpoint. All the
#   output from before is zero bytes. So it is after a killed launcher, with SIGNAL=KILL.
# Cause: `Heads::watch` (crates/origin/src/files/abroad.rs:96) guards outputs only if `world::is_visited()`, that is in a deputy. And `stand_by`
#   (crates/launcher/src/resume.rs:408) takes a launcher that stepped down for one that died. Read, and confirmed by the run.
# Fix: watch the heads in any standby, or in any launcher: a second start by mistake does the same. Have a standby leave a job that was stopped.
# Control: there is no standby.
# Repeats: 2 of 2 runs; the control holds in 2 of 2
# Found by: a model that tested the standby, etcd and the promises, and wrote none of them
build halves; start_daemons 2
run=("$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" -- "$dir/halves")
"${run[@]}" >out & job=$!
within 30 grep -q first out && checkpoint || unsure "no checkpoint"
[ -n "${CONTROL:-}" ] || { "$ts" resume "$dir/job" --standby >"$dir/standby" 2>&1 & standby=$!; }
sleep 2; kill "-${SIGNAL:-TERM}" $job; ends 30 $job || unsure "the job did not stop"
sleep 10
"${run[@]}" >out & job=$!
sleep 5; touch ../go
ends 60 $job || unsure "the same command did not end"
again=$status
[ -n "${CONTROL:-}" ] || { ends 60 $standby; cat "$dir/standby"; }
if [ $status != 0 ] && [ $again != 0 ]; then timeout 40 "${run[@]}" >out; status=$?; fi
[ "$(tr '\0' @ <out | xargs)" = "first second" ] || bug "the job ends with $status, and its output is: $(tr '\0' @ <out | xargs)"
holds "the output is whole"
