# Class: wrong-answer
# Promise: `old-directory`: a job directory that comes back old halts the job, and touches no file.
# Happens: A job finishes, and a snapshot is taken of its directory's file system. The next job there is stopped half way, and the file system goes back.
#   `resume` gives the first job's status 0 over half an output. The same command starts afresh, and appends the first half again.
# Control: The file system does not go back.
# Found by: a model that read the code while it mended related bugs
needs_root; needs mkfs.ext4 unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$lib/common build halves
mkdir "$dir/volume"; truncate -s 128M "$dir/disk" && mkfs.ext4 -q "$dir/disk" || unsure "cannot make a file system"
attach() { mount -o loop "$dir/disk" "$dir/volume" || unsure "cannot mount a loop device"; }
detach() { within 10 umount "$dir/volume" || unsure "cannot unmount"; }
wrong=
for way in resume run; do
  place=$dir/volume/$way; command=("$ts" run --nodes 2 --memory-per-node 16M --job-dir "$place" -- "$dir/halves")
  attach; rm -f monday tuesday; touch "$dir/gate"
  timeout 30 "${command[@]}" monday "$dir/gate" >/dev/null || unsure "the first job failed"
  detach; cp --sparse=always "$dir/disk" "$dir/snapshot"; attach; rm "$dir/gate"
  "${command[@]}" tuesday "$dir/gate" >/dev/null & job=$!
  within 20 grep -q first tuesday && "$ts" checkpoint "$place" || unsure "no checkpoint"
  kill $job; ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
  detach; [ -n "${CONTROL:-}" ] || mv "$dir/snapshot" "$dir/disk"; attach
  touch "$dir/gate"; "$ts" jobs
  if [ $way = resume ]; then timeout 40 "$ts" resume "$place"; else timeout 40 "${command[@]}" tuesday "$dir/gate"; fi >/dev/null; status=$?
  detach
  [ $status = 0 ] || [ $status = 125 ] && [ "${CONTROL:+$status}" != 125 ] || unsure "$way gave $status"
  case "$status $(xargs <tuesday)" in "0 first half second half" | "125 first half") ;; *) wrong+=" $way gives $status with '$(xargs <tuesday)';" ;; esac
done
[ -z "$wrong" ] || bug "from the snapshot:$wrong"
holds "each halted or gave the right output"
