# Class: wrong-answer
# Needs: plain use
# Promise: `declared-word`: no word excuses other bytes in a file that the job has read, and a word on the way to the working directory excuses nothing.
# Shows: An input that TESSELLATE_IGNORE names changes during a stop. Then an optional one appears, with the working directory's own name in the list.
. "$here/turns.sh"
TESSELLATE_IGNORE+=:in:cwd
echo 1 >in
begin "load in" "-load extra" "meet a" print
at a; stop; pass a
echo 2 >in; run; is_refused "in has changed"
! grep -q TESSELLATE_IGNORE "$dir/err" || bug "the refusal offers a word"
echo 1 >in; echo 5 >extra; run; is_refused "extra has been added"
rm extra; run; succeeds
[ "$(cat "$dir/out")" = 1 ] || bug "it gave $(cat "$dir/out")"
holds "both were refused"
