# Class: lost-data
# Promise: none. It holds if Linux alone does what `rollback-on-a-server-cuts-a-redirection-that-the-script-holds` shows.
# Happens: A program's standard output was given by `>`. Another process appends a line while the program is where that job's rollback puts it. The program's next write goes over it.
needs perl
script='$| = 1; print "one\n"; select undef, undef, undef, .02 until -e "go"; print "two, and more\n"'
perl -e "$script" >out & job=$!
within 20 grep -q one out || unsure "the program did not start"
echo other >>out; touch go
ends 20 $job && [ $status = 0 ] || unsure "the program did not end"
[ "$(cat out)" = $'one\ntwo, and more' ] || bug "Linux left $(xargs <out)"
holds "Linux alone loses the line too"
