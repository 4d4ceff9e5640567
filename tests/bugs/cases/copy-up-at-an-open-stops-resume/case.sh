# Class: lost job
# Promise: docs/files-and-failures.md: a file that was there before "comes back from the undo directory"
# Shows: on overlayfs, a call that fails touches a file of the image that has two hard links. The program then changes that file. `resume` halts: it is missing.
# Limit: 90
if [ $$ != 1 ]; then
  needs_root; needs unshare
  exec unshare --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
build edit
mkdir layers image && mount -t tmpfs layers layers && mkdir -p layers/{lower/old,upper,work} || unsure "cannot mount"
echo A >layers/lower/old/data; ln layers/lower/{old/data,twin}
mount -t overlay -o lowerdir=layers/lower,upperdir=layers/upper,workdir=layers/work,index=off image image || unsure "needs overlayfs"
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/edit" 2>"$dir/err" & job=$!
within 30 grep -qx one "$dir/err" && checkpoint && touch go && within 30 grep -qx two "$dir/err" || unsure "the job did not start"
kill -9 $job; wait $job; touch end
"$ts" resume "$dir/job" || bug "resume gave $?"
[ "$(cat image/*/data image/twin | xargs)" = "B A" ] || bug "the files have" $(cat image/*/data image/twin)
holds "the change was made once"
