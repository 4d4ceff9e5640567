# Class: wrong answer
# Promise: docs/promises.md, `RightAnswer`
# Shows: the job appends to a file before its first checkpoint. The launcher is lost with its undo log. The job starts again, and gives 0 with the line there twice.
here=$here/../lost-log-and-home-lose-what-job-first-changed; . "$here/steps.sh"
command=("$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/steps" 'append file line' 'say one' 'await ../end')
"${command[@]}" >/dev/null 2>"$dir/err" & job=$!
said one; kill_launcher; rm -r "$dir"/job/undo-*
resume; refused
"${command[@]}" >/dev/null 2>"$dir/resumed"; status=$?; refused
[ "$(xargs <file)" = line ] || bug "the file has $(xargs <file)"
rm file; resume --keep-new-files
[ "$status $(xargs <file)" = "0 line" ] || bug "status $status, on the user's word"
holds "it halted, and went on when told to"
