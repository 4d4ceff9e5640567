# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: five changes during a stop, after each of which the same command gives 0 and the old answer. A new file in a sticky directory that the job had listed.
#   A first `part1.out` in a listed directory. Another length for `hits.out`, or for a file in a listed directory. And another time, for `[ in -nt index ]`.
# Control: a new file in a plain directory is refused (part of this case).
. "$lib/twice/lib.sh"
missed=
check() { again; [ "${outcome%%:*}" = 125 ] || [ "$outcome" = "0:$2" ] || missed+="$1; "; }
mkdir plain; touch plain/a; begin 'count plain/*'; stop; touch plain/b; check control 2
[ -z "$missed" ] || unsure "the control failed"
mkdir -m 3775 project; touch project/a.fq; begin 'count project/*.fq'; stop; touch project/b.fq; check "a sticky directory" 2
mkdir parts; echo >parts/list; begin 'read parts/list' 'count parts/*.out'; stop; touch parts/part1.out; check "part1.out" 1
echo 1 >hits.out; begin 'size hits.out'; stop; echo 2 >>hits.out; check "the length of hits.out" 4
mkdir in; echo 1 >in/a.fq; begin 'count in/*' 'size in/a.fq'; stop; echo 2 >>in/a.fq; check "a listed file's length" 4
touch -d 2020-01-01 reads; touch -d 2021-01-01 index
begin 'run a=rea b=ind; [ ${a}ds -nt ${b}ex ] && printf stale || printf fresh'; stop; touch reads; check "a time" stale
[ -z "$missed" ] || bug "the old answer, in spite of: $missed"
holds "each was refused"
