# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `together`: a job with no checkpoint begins with the inputs that are there now, or halts.
# Happens: An earlier release's job reads through the link `in`, removes it, and is killed before any checkpoint. The user links the next sample there.
#   This release's `resume` sets that link aside, and gives 0 with the old sample's answer.
# Control: This release begins the job.
. "$here/turns.sh"
old=${RELEASED:-$(dirname "$ts")/../released}/10ef0cda944c86aa76a33676d5259f71f6d84c0b
[ -x "$old" ] || unsure "needs scripts/build-released"
[ -z "${CONTROL:-}" ] || old=$ts
echo 1 >s1; echo 2 >s2; ln -s s1 in
ts=$old begin "load in" "rm in" "meet a" print
at a; kill_launcher; pass a; ln -s s2 in
resume; ends 40 $job || unsure "the job did not end"
if [ $status = 125 ]; then
  grep -q 'the link .*--keep-new-files' "$dir/err" && [ "$(readlink in)" = s2 ] || bug "the halt was: $(tail -n 1 "$dir/err")"
  resume --keep-new-files; succeeds
fi
[ "$status $(cat "$dir/out")" = "0 2" ] || bug "status $status with $(cat "$dir/out"), where the new sample gives 2"
holds "the new sample's answer"
