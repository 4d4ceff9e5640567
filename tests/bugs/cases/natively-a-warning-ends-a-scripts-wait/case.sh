# Class: wrong-answer
# Needs: plain use
# Promise: `no-known-wrong`: a wrong answer stays among the limits only if Linux alone gives it too.
# Shows: The script and the signals of warning-ends-a-scripts-wait-before-its-run, with no Tessellate. It holds if the answer is as wrong.
. "$here/stopped.sh"
printf '%s\n' 'trap "echo warned" USR1' '[ -e done ] && exit 0' "perl $dir/tool >out & wait" 'touch done' >"$dir/script"; submit
within 30 test -d ../waiting && program=$(pgrep -x perl) && kill -USR1 $script || unsure "the program did not run"
ends 30 $script && kill -USR1 "$program" && within 60 gone "$program" || unsure "the program did not stop"
again; is_half out || bug "natively the status is $status, with $(wc -l <out) of 60 lines"
holds "natively too: status 0, with $(wc -l <out) of 60 lines"
