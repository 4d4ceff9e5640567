# Class: lost job
# Promise: docs/promises.md, `Finishes`: "The loss of any one machine ends in a finished job"
# Shows: the program's output takes 40 MiB of a 64 MiB file system, and the launcher's machine is lost. Its successor cannot know that it is dead, and so
#   gives the output a new inode. There is no room for both, and the job halts.
# Limit: 120
needs unshare
[ -n "${is_apart:-}" ] || is_apart=1 exec unshare -rm bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build writer
mkdir "$dir/small" && mount -t tmpfs -o size=64M none "$dir/small" && cd "$dir/small" || unsure "cannot make a file system"
"$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/writer" "$dir/more" "$dir/end" 2>"$dir/err" &
launcher=$!
within 60 grep -q written "$dir/err" && checkpoint || unsure "no checkpoint"
touch "$dir/more"
within 30 grep -q closed "$dir/err" || unsure "the program did not go on"
kill -9 $launcher; wait $launcher
right=$(cksum <out)
# So it looks to a successor on another machine.
for sign in "$dir"/job/undo-*/launcher-*; do mv "$sign" "${sign%/*}/launcher-elsewhere" || unsure "the launcher left no sign"; done
touch "$dir/end"
timeout 60 "$ts" resume "$dir/job"; status=$?
[ $status = 0 ] || bug "the resume gave $status"
[ "$(cksum <out)" = "$right" ] && [ "$(ls -A)" = out ] || bug "the output is wrong, or has company: $(ls -A)"
holds "it went on"
