# Class: wrong answer
# Promise: docs/failures.md: "A failure costs time, and never the right answer"
# Shows: overlayfs treats two hard links of its lower layer as two files, once either is changed. The job renames one over the other. A rollback brings both back as true
#   hard links, so the rename would then do nothing. So a job that fails before its next checkpoint must halt, and one that reaches it must go on.
# Limit: 90
if [ $$ != 1 ]; then
  needs_root; needs unshare
  exec unshare --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
here=$here/../lost-log-and-home-lose-what-job-first-changed; . "$here/steps.sh"
mkdir layers image && mount -t tmpfs layers layers && mkdir layers/{lower,upper,work} || unsure "cannot mount"
for set in mv rm saved; do echo A >layers/lower/$set; ln layers/lower/$set{,-twin}; done
mount -t overlay -o lowerdir=layers/lower,upperdir=layers/upper,workdir=layers/work,index=off image image || unsure "needs overlayfs"
for change in 'rm image/rm-twin' 'mv image/mv-twin image/mv'; do
  begin 'say one' 'await ../go' bar-checkpoints "$change" 'say two' 'await ../end'
  said two
  before=$(ls -i image)
  kill_launcher
  resume
  [ $status = 125 ] && grep -q 'hard link on overlayfs' "$dir/resumed" || bug "status $status after $change, and no refusal"
  [ "$(ls -i image)" = "$before" ] || bug "the refusal changed a name"
done
begin 'say one' 'await ../go' 'mv image/saved-twin image/saved' 'say two' 'await ../end'
said two
before=$(ls image | xargs)
checkpoint || unsure "no checkpoint"
kill_launcher
resume
[ "$status $(ls image | xargs)" = "0 $before" ] || bug "status $status, and there are" $(ls image)
holds "it halted, but not after a checkpoint"
