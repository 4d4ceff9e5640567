# Class: wrong-answer
# Promise: `script-ends`: no later line uses half an output, however the script is written.
# Shows: under PBS, a Perl script that has set its title goes on past a refused run. And a run in a namespace of processes starts, though it could not end its script.
# Control: with --script-checks-status that run finishes (part of this case).
. "$lib/common/batch.sh"; needs perl
qsub perl -e '$0 = "sample 1"; system("tessellate run --hostfile missing -- true >out; true"); system("touch marker")'; finish
grep -q missing "$err" || unsure "it was not refused"
[ ! -e marker ] || bug "the Perl script made its marker"
apart='unshare --pid --fork --mount-proc tessellate run --nodes 1'
qsub bash -c "$apart -- /usr/bin/seq 3 >out; exit \$?"; finish
[ $status = 125 ] && grep -q -e --script-checks-status "$err" || bug "a run that cannot see its script gave $status"
qsub bash -c "$apart --script-checks-status -- /usr/bin/seq 3 >out; exit \$?"; finish
[ "$status $(wc -l <out)" = "0 3" ] || bug "with the option it gave $status"
holds "one was ended, and the other refused"
