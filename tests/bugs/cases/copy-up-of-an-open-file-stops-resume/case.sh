# Class: lost job
# Promise: docs/promises.md, `Finishes`.
# Shows: on overlayfs, the program has a large file of the image, with two hard links, open to read, and changes it by another descriptor. `resume` refuses the checkpoint: that "input" has changed.
#   If the program deletes the file instead, no checkpoint can be made.
# Limit: 90
if [ $$ != 1 ]; then
  needs_root; needs unshare
  exec unshare --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
build edit
for how in "" delete; do
  mkdir "$dir/cwd/in$how" && cd "$dir/cwd/in$how" && rm -rf "$dir"/{job,err}
  mkdir lower layers image && mount -t tmpfs lower lower && mount -t tmpfs layers layers && mkdir layers/{upper,work} || unsure "cannot mount"
  # Over 256 MiB, so that it is known by its time.
  echo A >lower/data; truncate -s 257M lower/data; ln lower/data lower/twin
  mount -t overlay -o lowerdir=lower,upperdir=layers/upper,workdir=layers/work,index=off image image || unsure "needs overlayfs"
  "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/edit" $how >out 2>"$dir/err" & job=$!
  within 30 grep -qx one "$dir/err" || unsure "the job did not start"
  checkpoint || bug "no checkpoint"
  touch go
  within 30 grep -qx two "$dir/err" || unsure "the job did not go on"
  kill -9 $job; wait $job; touch end
  "$ts" resume "$dir/job" >>out || bug "resume gave $?"
  [ "$(cat out)" = "$([ $how ] && echo B || echo C)" ] || bug "it read $(cat out)"
done
holds "it went on"
