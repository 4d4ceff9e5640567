# Class: wrong-answer
# Needs: plain use
# Promise: `files`: deleted open files return to the checkpoint. `drain-join`: a drain loses nothing.
# Happens: A job makes a file, another process opens it, and the job deletes it. After a drain, a recovery or a resume the job has a copy. The other never gets its later lines.
# Control: There is no drain, recovery or stop.
. "$here/turns.sh"
# trial ACTION...: the reader must get each line once.
trial() {
  rm -rf ../signs/* "$dir/job" "$dir/err"; exec 5>&-
  begin 'open spool w+' 'put first' 'meet zero' 'rm spool' 'meet one' 'put second' 'meet two' 'put third'
  at zero; exec 5<>spool; pass zero; save_at one; pass one; at two
  "$@" 5>&-; pass two; ends 40 $job || unsure "the job did not end"; cat "$dir/err"
}
check() { local lines; lines=$(xargs <&5); [ "$status $lines" = "0 first second third" ] || bug "$1: status $status, and the reader got: $lines"; }
drain() { "$ts" drain "$dir/job" 1 || unsure "no drain"; }
restart() { kill_launcher; resume; }
trial drain; check "a drain"
trial kill_worker; check "a recovery"
trial restart; check "a resume"
rm -rf ../signs/* "$dir/job" "$dir/err"; exec 5>&-
begin 'open spool w+' 'meet zero' 'rm spool' 'meet one' 'put job' 'meet two'
at zero; exec 6>>spool; pass zero; save_at one; pass one; at two
echo other >&6; kill_worker; pass two; ends 40 $job || unsure "the job did not end"
[ $status = 125 ] && grep -q 'another process has written' "$dir/err" || bug "status $status, though both had written"
holds "the reader got each line, and mixed writes halted the job"
