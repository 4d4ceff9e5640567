# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: a job with TEMP=300 is stopped. The same command with TEMP=310 gives its answer with status 0. So it does for a $HOST that is an animal, and for a $WINDOW.
# Control: it goes on with another $TEMP that is a directory, and another $HOST that is the machine (part of this case).
script='echo waiting >&2; until [ -e ../gate ]; do :; done; echo $TEMP $HOST $WINDOW'
submit() { exec env -u STY -u WINDOW "$@" "$ts" run -n 2 --job-dir "$dir/job" -- bash -c "$script"; }
begin() {
  rm -rf "$dir"/{job,gate,err}; (submit "$@") >out 2>"$dir/err" & job=$!
  within 20 grep -q waiting "$dir/err" && kill $job && ends 20 $job && [ $status = 143 ] || unsure "the job did not stop"
  touch "$dir/gate"
}
first=(TEMP=300 HOST=human WINDOW=50)
begin "${first[@]}"
for other in TEMP=310 HOST=mouse WINDOW=99; do
  (submit "${first[@]}" $other) >out && bug "status 0, and $other got the answer $(cat out)"
done
begin TEMP=/tmp HOST=a SLURM_SUBMIT_HOST=a
(submit TEMP=/var/tmp HOST=b HOSTNAME=b.org) >out
[ "$?:$(cat out)" = "0:/tmp a" ] || bug "it did not go on from another login"
holds "no value got another's answer"
