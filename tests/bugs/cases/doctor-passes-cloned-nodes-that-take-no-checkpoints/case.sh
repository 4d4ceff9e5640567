# Class: broken-promise
# Needs: plain use
# Promise: `doctor` checks every machine, and says how to mend each fault; `keeps-saving`, a job on two machines keeps committing checkpoints.
# Happens: Three standing nodes are made from one image, in which the daemon has run once. Each has a disk of its own. `doctor` has no fault or warning,
#   and says that there is room for checkpoints. But a job there takes none, so any lost worker ends it. Its warning says that two nodes
#   "share a store", names neither, and gives no cure.
# Cause: A store's file `identity` is copied with the image. crates/launcher/src/commit/roll_call.rs:66 takes equal identities for one store.
#   crates/doctor/src/disk.rs does not report the identity, so `doctor` never compares them. Read, and confirmed by the control.
# Fix: Have `doctor` compare identities. In both messages, name the nodes and the file to delete. Or give a new identity to a store that holds no job,
#   and whose seal shows it to be a copy.
# Control: The image's store is not copied.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
build script; start_daemons 3
kill "${daemons[@]}"; wait "${daemons[@]}"
[ -n "${CONTROL:-}" ] || for i in 1 2; do rm -r "$dir/s$i" && cp -a "$dir/s0" "$dir/s$i" || unsure "cannot copy the store"; done
for i in 0 1 2; do start_daemon $i; done
said=$("$ts" doctor --hosts "$hosts" --key "$dir/key" 2>&1); examined=$?
echo "$said"
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" -- "$dir/script" "await $dir/go" 2> >(cat >"$dir/err") &
has_begun() { grep -q tick "$dir/err" || gone $!; }
within 30 has_begun || unsure "the job did not start: $(cat "$dir/err")"
checkpoint && holds "the job takes checkpoints"
grep -v tick "$dir/err"
grep -q 'no checkpoints' "$dir/err" || gone $! || unsure "the checkpoint failed for another reason"
grep -Eqi 'identity|share a store|same store' <<<"$said" && holds "doctor named the cause, with status $examined"
bug "doctor gave status $examined and named no cause, but the job takes no checkpoints"
