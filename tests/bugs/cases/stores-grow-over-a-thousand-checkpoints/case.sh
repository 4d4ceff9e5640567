# Class: broken-promise
# Needs: an ordinary fault
# Limit: 600
# Promise: disk-bounded: "Old checkpoints are collected"; a checkpoint saves only what has changed
# Happens: a job of 40 MiB takes a thousand checkpoints, between which a few scattered pages change. A worker is killed after each 250. Its files, its
#   bytes on disk and what it writes should all stay level. But each checkpoint writes whole extents, and each epoch the whole heap.
# Control: no worker is killed. It has the first of those too.
needs_root; needs unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build drift
# So many commits would take minutes of a real disk's syncs.
mkdir "$dir/disk" && mount -t tmpfs -o size=1G,mode=700 disk "$dir/disk" && ln -s disk/job "$dir/job" || unsure "cannot mount a disk"
TESSELLATE_TRUST_STORE=true "$ts" run --nodes 4 --placement spread --memory-per-node 100M --job-dir "$dir/disk/job" --checkpoint-every 1h --log "$dir/events" \
  --stats "$dir/stats" -- "$dir/drift" >"$dir/out" 2> >(cat >&2) &
job=$! most_files=0 most_mib=0
within 30 checkpoint || unsure "the job did not start"
for ((count = 1; count <= 1000; count++)); do
  echo >>./more
  checkpoint >/dev/null || bug "checkpoint $count failed"
  ((count % 50)) && continue
  read -r files mib < <(find "$dir/disk" -name '*-*-*' -type f -printf '%s\n' | awk '{ all += $1 } END { print NR, int(all / 1048576) }')
  most_files=$((files > most_files ? files : most_files)) most_mib=$((mib > most_mib ? mib : most_mib))
  if [ -z "$CONTROL" ] && ((count % 250 == 0 && count < 1000)); then
    kill -9 "$(worker $((count / 250 - 1)))"
    within 60 grep -q "epoch $((count / 250)) began" "$dir/events" && within 60 checkpoint || unsure "no recovery"
  fi
done
touch end; ends 60 $job && [ "$status $(cat "$dir/out")" = "0 right" ] || bug "the job gave status $status and said: $(cat "$dir/out")"
read -r usual < <(python3 -c "import json, statistics; print(int(statistics.median(it['written_bytes'] for it in json.load(open('$dir/stats'))['checkpoints'])) >> 10)")
said="the stores had at most $most_files files and $most_mib MiB, and a checkpoint usually wrote $usual KiB"
# Two copies of at most 33 files for each node, and of twice the heap.
((most_files > 0 && most_files <= 2 * 4 * 33 + 8 && most_mib <= 4 * 44 && usual <= 2048)) && holds "$said"
bug "$said"
