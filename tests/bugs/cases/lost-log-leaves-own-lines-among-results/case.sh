# Class: broken promise
# Promise: docs/promises.md, `RightAnswer`: the job leaves the files that a native run would.
# Shows: without the undo log, a resume leaves a copy of the end of the job's own journal in the working directory. Others' lines must still be kept somewhere.
# Limit: 60
build journal
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/journal" >/dev/null & job=$!
within 30 grep -q one journal && checkpoint && touch ../go && within 30 grep -q two journal || unsure "the program did not start"
kill -9 $job; wait $job
echo theirs >>journal
rm -r "$dir"/job/undo-*
touch ../end
"$ts" resume "$dir/job" --keep-new-files >/dev/null 2>"$dir/err" || unsure "it did not go on: $(cat "$dir/err")"
[ "$(ls -A)" = journal ] || bug "it left" $(ls -A)
[ "$(grep -v theirs journal)" = $'one\ntwo' ] || bug "the journal is wrong"
grep -q theirs journal $(sed -n 's/.* is kept in //p' "$dir/err") || bug "another's line is lost"
holds "only the journal is left, and another's line is kept"
