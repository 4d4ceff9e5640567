# Class: wrong answer
# Promise: docs/files-and-failures.md: names that the job touched return.
# Shows: two FIFOs, or symbolic links with one target, that the job has made one file since its checkpoint stay one after a rollback.
build linker
mkdir "$dir/w" && cd "$dir/w"
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/linker" "$dir/go" "$dir/again" 2> >(cat >"$dir/err") & old=$!
within 30 grep -q ready "$dir/err" && checkpoint || unsure "no checkpoint"
touch "$dir/go"
within 30 grep -q linked "$dir/err" || unsure "the program did not link"
kill -KILL $old; wait $old
touch "$dir/again"
said=$(timeout 80 "$ts" resume "$dir/job") || unsure "the resume failed"
[ "$said" = "fifos 0 links 0" ] && holds "they are apart again"
bug "the program saw: $said"
