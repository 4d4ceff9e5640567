# Class: lost-data
# Needs: an ordinary fault
# Limit: 300
# Promise: `requeued` and `slurm`, a job whose script's node is lost is requeued and goes on; `only-time`, cutting a node off costs no right answer; `output-file`.
# Happens: The documented batch script runs with `>out` in a real Slurm. The script's node loses its network, but keeps its files, as where Lustre or NFS has a fabric of its own.
#   Slurm marks it down, and the other node requeues the job. The new script's shell empties `out`, and its run is refused with "another job is running there". So the job is FAILED.
#   The old launcher, which Slurm cannot kill, goes on alone at its old offset. It ends with no complaint and discards the checkpoint. `out` then has zeroes for all that came before.
#   With three nodes the old launcher only waits for the others, and the job is FAILED all the same. Under `--no-requeue` no node takes over while the cut lasts.
# Cause: The cut-off launcher keeps its lock and rewrites the record, since only Slurm could tell it that its allocation is gone. `JobDir::claim` (crates/launcher/src/job_dir.rs:38)
#   refuses the requeue, though that has the holder's own Slurm id and a higher restart count. Where a directory's lock stays on one machine, `await_vacancy`
#   (crates/launcher/src/record/takeover.rs) sees the record move. Nothing then tells the old launcher that its output was emptied. Read, and borne out by the message.
# Fix: Let a later restart of the same Slurm job depose the holder, as a takeover does, with new inodes. A launcher should not finish over an output that is shorter than it left it.
# Control: The node loses power.
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/machines.sh"; . "$here/cluster.sh"; build script
submit --no-kill
if [ -n "${CONTROL:-}" ]; then power_off 0; else link 0 down; fi
within 200 eval 'is_over || goes_on' || unsure "the job was not requeued"
touch "$dir/go"
within 60 eval 'is_over && [ -z "$(pids 0 "run --requeue" 2>/dev/null)" ]'
grep -v tick "$dir/err"; "$ts" status "$job_dir"
[ "$(field Restarts)" != 0 ] || unsure "the job was not requeued"
[ "$(field JobState)" = COMPLETED ] && printf 'one\ntwo\n' | cmp -s - out && holds "the requeued job finished with the whole output"
bug "the requeued job is $(field JobState), its status says $(note "s['state'], s['exit_status']"), and the output is: $(tr '\0\n' '0 ' <out)"
