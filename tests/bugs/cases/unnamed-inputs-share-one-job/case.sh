# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: Standard input is a deleted file, as a here-document is in bash before 5.1. If its former name was the same, other content gets the old answer.
#   If that name differs, as bash's do, the same content never goes on with its job.
script='read word; : >../at; until [ -e ../gate ]; do :; done; echo $word'
# submit NAME WORD
submit() { echo $2 >$1; exec <$1; rm $1; exec "$ts" run -n 2 --job-dir "$dir/job" -- bash -c "$script" >out; }
(submit one old) & job=$!
within 20 test -e ../at && kill $job && ends 20 $job && [ $status = 143 ] || unsure "the job did not stop"
touch ../gate
(submit one new) && grep -q old out && bug "status 0, with the answer for the old input"
(submit two old) 2>"$dir/err" && [ "$(cat out)" = old ] && grep -q 'going on from' "$dir/err" || bug "the same input did not go on: $(cat "$dir/err")"
holds "it was known by its content"
