# Class: lost data
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: resume-undoes-edit-to-standard-input, when the job has already been stopped once and has gone on.
# Control: it goes on once the file has its old content again, and a later write to the file goes back with the job (part of this case).
script='read line; until [ -e ../gate ]; do :; done; echo $line; echo more >&0; until [ -e ../end ]; do :; done'
submit() { exec "$ts" run -n 2 --checkpoint-every 1000h --job-dir "$dir/job" -- bash -c "$script" <>in >out; }
echo old >in
for stop in first second; do
  (submit) & job=$!
  within 20 checkpoint && kill $job && ends 20 $job && [ $status = 143 ] || unsure "no $stop stop"
done
echo new >in; touch "$dir/gate" "$dir/end"
(submit); status=$?
[ "$(cat in)" = new ] || bug "status $status, and the edit has been undone"
echo old >in; rm "$dir/end"
(submit) & job=$!
within 20 grep -q more in || bug "it did not go on with the file as it was"
kill -9 $job; wait $job; touch "$dir/end"
(submit) && [ "$(cat out in | xargs)" = "old old more" ] || bug "its own write did not go back: $(cat out in | xargs)"
holds "the edit was kept"
