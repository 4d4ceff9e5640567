# Class: wrong answer
# Promise: docs/promises.md, `RightAnswer`
# Shows: lost-log-repeats-a-start, when a cleaner deletes the log's files and leaves their directory.
# Control: a job whose nodes could not start its program has lost nothing, and must go on (part of this case).
here=$here/../lost-log-and-home-lose-what-job-first-changed; . "$here/steps.sh"
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/steps" 'append file line' 'say one' 'await ../end' >/dev/null 2>"$dir/err" & job=$!
said one; kill_launcher; find "$dir"/job/undo-* -type f -delete
resume; refused
resume; refused
rm file; resume --keep-new-files
[ "$status $(xargs <file)" = "0 line" ] || bug "status $status, on the user's word"

rm -rf "$dir/job" file
command=("$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/steps" 'append file line')
(ulimit -v 1000000; MALLOC_ARENA_MAX=1 "${command[@]}") && unsure "its workers started without room for their addresses"
"${command[@]}" && [ "$(xargs <file)" = line ] || bug "a job that had never started did not go on"
holds "it halted, and went on when told to"
