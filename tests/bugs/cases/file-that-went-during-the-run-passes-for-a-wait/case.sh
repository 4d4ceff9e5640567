# Class: wrong-answer
# Needs: plain use
# Promise: `all-as-it-was`, `declared-word`: a name that the job has found both there and lacking is a difference, unless it is declared.
# Happens: A program tests for `mask` before each part of its work. The user removes that between two parts, and stops the job. The same command gives
#   status 0, with the first part masked.
needs perl
echo 'sub meet { print STDERR "$_[0]\n"; select undef, undef, undef, .01 until -e "../signs/$_[0]" } for $part (qw(a b)) { $sum += -e "mask" ? 0 : 1; meet $part } print $sum' >../tool
. "$here/turns.sh"
run() { : >"$dir/err"; "$ts" run --nodes 2 --job-dir "$dir/job" -- perl ../tool >"$dir/out" 2>"$dir/err" & job=$!; }
touch mask; run; at a; rm mask; pass a; at b; stop; pass b
run; is_refused "mask is missing"
TESSELLATE_IGNORE=$(sed -n 's/.* set TESSELLATE_IGNORE=\([^;]*\).*/\1/p' "$dir/err") run; succeeds
[ "$(cat "$dir/out")" = 1 ] || bug "with the word it gave $(cat "$dir/out")"
holds "it was refused, and went on with the word"
