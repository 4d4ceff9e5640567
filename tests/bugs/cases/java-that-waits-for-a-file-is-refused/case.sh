# Class: broken-promise
# Needs: plain use
# Promise: `awaited-file`: if a file has appeared that the job may have waited for, the same command goes on.
# Happens: A Java program polls for a file, and is stopped. The file comes, and the same command is refused. `resume` goes on.
# Control: The same loop in C or Node goes on.
needs java javac
mkdir ../classes ../signs; javac -d ../classes "$here/Poll.java" || unsure "cannot build"
go() { "$ts" run --nodes 2 --job-dir "$dir/job" -- "$(command -v java)" -Xmx64m -cp ../classes Poll ../signs/go >/dev/null 2>"$dir/err" & job=$!; }
go; within 60 grep -q waiting "$dir/err" || unsure "it did not start"
kill $job; ends 40 $job && [ $status = 143 ] || unsure "it did not stop"
touch ../signs/go; go; ends 60 $job || unsure "it did not end"
[ $status = 0 ] || bug "status $status: $(tail -n 1 "$dir/err")"
holds "it went on"
