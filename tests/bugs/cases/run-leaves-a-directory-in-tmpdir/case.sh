# Class: broken-promise
# Needs: plain use
# Promise: `disk-bounded`: a job that has ended leaves nothing on our disks.
# Happens: Jobs without a directory copy a file, and end. Most leave `tessellate-XXXXXX/undo/finished` in $TMPDIR for good.
# Cause: The temporary undo directory went only when the last thread let go of the host, which may be never.
mkdir "$dir/tmp"; echo text >in
for nodes in 1 2 1 2 1 2 1 2; do
  rm -f out
  TMPDIR=$dir/tmp "$ts" run --nodes $nodes -- /bin/cp in out | cat && cmp in out || unsure "the job failed"
  TMPDIR=$dir/tmp "$ts" run --nodes $nodes -- /bin/false; [ $? = 1 ] || unsure "the job did not fail"
done
left=$(find "$dir/tmp" -mindepth 1 -maxdepth 1 | wc -l)
[ "$left" = 0 ] || bug "16 jobs left $left directories"
holds "16 jobs left nothing"
