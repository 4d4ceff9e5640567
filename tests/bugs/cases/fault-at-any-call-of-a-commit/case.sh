# Class: lost data
# Promise: docs/promises.md: committed means stored on two machines.
# Shows: Four machines take their second checkpoint, and a FAULT strikes just after the CALL-th call that writes, syncs, renames or removes in a store.
#   Node 0's disk is small, so its part is striped. The job must go on from the last checkpoint that was confirmed, or a later one, to the right answer.
#   worker: the worker beside that store is killed. machine: its machine is lost. disk: its disk dies.
#   power: all machines lose what they have not synced, and that one never comes back. scripts/campaign-commit tries each at every call.
# Limit: 180
. "$here/../dead-disk-ends-all-checkpoints/disks.sh"
needs strace
plug_in() { mount -o loop,commit=300 "$dir/disk$1" "$dir/s$1" && chmod 700 "$dir/s$1" || unsure "cannot mount a loop device"; }
for n in 0 1 2 3; do
  mkdir "$dir/s$n"; truncate -s $((n ? 256 : 20))M "$dir/disk$n"
  mkfs.ext4 -q -m 0 -N 256 -b 4096 -J size=4 "$dir/disk$n"; plug_in $n
done
start_daemons 4
where=(--hosts "$hosts" --key "$dir/key")
start 48
checkpoint || unsure "no first checkpoint"
[ -n "$(find "$dir"/s? -name '*-node?.1')" ] || unsure "no part is striped"
# So that the next checkpoint saves everything again.
kill -9 "$(worker 1)"
within 40 has_recovered 1 4 && goes_on || fails "it did not recover"

calls=write,pwrite64,fdatasync,fsync,rename,renameat,unlink
read -ra workers < <(status "*(it['pids'][-1] for it in s['nodes'])")
touch "$dir/trace"
strace -f -y -o "$dir/trace" -e signal=none -e trace=$calls -e inject=$calls:delay_exit=20ms "${daemons[@]/#/-p}" "${workers[@]/#/-p}" 2>"$dir/strace" & tracer=$!
within 10 eval '[ "$(grep -c "attached with" "$dir/strace")" -ge 8 ]' || unsure "cannot trace the nodes"
asked_at=$(sed -n 's/^step //p' "$dir/err" | tail -n 1)
checkpoint >"$dir/said" & order=$!
read -r call < <(tail -n +1 -f --pid=$order -s 0.05 "$dir/trace" | grep --line-buffered "$dir/s[0-3]" | sed -un "${CALL:-12}{p;q}")
echo "after ${call:-the last call}"
victim=${call#*"$dir/s"}; victim=${victim:0:1}; victim=${victim:-1}
disk=$dir/s$victim
case ${FAULT:-power} in
  worker) kill -9 "${workers[victim]}" ;;
  machine) kill_disk; kill -9 "${daemons[victim]}" ;;
  disk) kill_disk ;;
  power) kill -9 $job "${daemons[@]}" "${workers[@]}"; for disk in "$dir"/s?; do kill_disk; done ;;
esac
kill -9 $tracer
if [ "${FAULT:-power}" = power ]; then
  for n in 0 1 2 3; do
    within 10 umount "$dir/s$n" || unsure "cannot unmount a disk"
    [ $n = "$victim" ] || { plug_in $n; start_daemon $n; }
  done
  launch resume "$dir/job" || fails "it did not go on after the power cut"
  back_at=$(sed -n 's/^step //p' "$dir/err" | head -n 1)
  echo "asked at step $asked_at, and back at step $back_at: $(cat "$dir/said")"
  ! grep -q committed "$dir/said" || [ "$back_at" -gt "$asked_at" ] || fails "it went back past a confirmed checkpoint"
else
  ends 90 $order || fails "the checkpoint was never answered"
  within 60 checkpoint || fails "no later checkpoint was committed"
  # So that what was committed is read back.
  recoveries=$(status "s['recoveries']")
  kill -9 "$(worker 0)"
  within 40 eval '[ "$(status "s[\"state\"], s[\"recoveries\"] > $recoveries")" = "running True" ]' && goes_on || fails "it did not go on"
fi
grep -q panicked "$dir/err" && fails "something panicked"
finish
holds "it went on to the right answer${call:+, after a fault at a call}"
