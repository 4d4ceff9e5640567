# Class: lost job
# Promise: docs/failures.md: "If a checkpoint fails ... The job goes on"; a busy node is not a dead one
# Shows: threads unmap their blocks while a checkpoint goes to disks that crawl for 12 s, and are never stuck. A healthy node is "silent for 8s".
# Limit: 180
grep -qa ld-linux <(head -c 4096 "$ts") || unsure "needs a dynamically linked binary, to slow its disk"
here=$here/../free-during-a-checkpoint-loses-a-healthy-node build phase; build slow_disk -shared -fPIC
: >"$dir/err"
CRAWL=$dir/crawl LD_PRELOAD=$dir/slow_disk "$ts" run --nodes 3 --placement spread --job-dir "$dir/job" \
  --checkpoint-every 1000h -- "$dir/phase" 48 6 >/dev/null 2>"$dir/err" &
job=$!
within 60 grep -q filled "$dir/err" || unsure "the heap was not filled"
touch "$dir/crawl"
checkpoint &
is_saving() { [ -n "$(find "$dir/job" -path '*drafts*' -size +100k)" ]; }
within 60 is_saving || unsure "the checkpoint did not begin"
touch go
within 12 eval 'grep -q "lost node" "$dir/err" || gone $job'
rm "$dir/crawl"
ends 60 $job || bug "the program had not freed its heap after 60 s"
grep -q "lost node" "$dir/err" && bug "with no failure: $(grep -m1 -o 'lost node.*' "$dir/err")"
[ $status = 0 ] || unsure "the job ended with status $status"
holds "the job ended in its first epoch"
