# Class: broken promise
# Promise: `adopt`, an adopted program goes on as any job, and what cannot be carried over is named first.
# Shows: a program that may gain no privileges is adopted from another shell. A command that it then starts may gain them.
# Control: a program without that flag, whose command must not get it.
needs setpriv
grep -q 'NoNewPrivs:.0' /proc/self/status || unsure "this shell has the flag already"
build script
for flag in 0 1; do
  runner=(); [ $flag = 0 ] || runner=(setpriv --no-new-privs)
  "${runner[@]}" "$dir/script" "await $dir/go$flag" "sh grep NoNewPrivs /proc/self/status >seen$flag" >/dev/null 2>"$dir/said$flag" & program=$!
  within 20 grep -q tick "$dir/said$flag" || unsure "the program did not start"
  "$ts" adopt $program --nodes 2 --job-dir "$dir/job$flag" 2>"$dir/err$flag" &
  within 40 grep -q "adopted process" "$dir/err$flag" || unsure "no adoption: $(cat "$dir/err$flag")"
  touch "$dir/go$flag"; ends 40 $program || unsure "the job did not end"
  grep -q "NoNewPrivs:.$flag" seen$flag || bug "the program had $flag, and its command $(cat seen$flag)"
done
holds "each command had its program's flag"
