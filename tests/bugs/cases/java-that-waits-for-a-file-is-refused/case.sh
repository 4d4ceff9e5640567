# Class: broken-promise
# Promise: `declared-word`: a refusal names the word that excuses it, and with that the same command goes on.
# Shows: A Java program polls for a file, and is stopped. The file comes. The same command is refused, and goes on with the word that it names.
needs java javac
unset TESSELLATE_IGNORE
mkdir ../classes ../signs; javac -d ../classes "$here/Poll.java" || unsure "cannot build"
go() { "$ts" run --nodes 2 --job-dir "$dir/job" -- "$(command -v java)" -Xmx64m -cp ../classes Poll ../signs/go >/dev/null 2>"$dir/err" & job=$!; }
go; within 60 grep -q waiting "$dir/err" || unsure "it did not start"
kill $job; ends 40 $job && [ $status = 143 ] || unsure "it did not stop"
touch ../signs/go; go; ends 60 $job || unsure "it did not end"
word=$(sed -n 's/.* set TESSELLATE_IGNORE=\([^;]*\).*/\1/p' "$dir/err")
[ "$status $word" = "125 $dir/signs/go" ] || bug "status $status: $(tail -n 1 "$dir/err")"
TESSELLATE_IGNORE=$word go; ends 60 $job || unsure "it did not end"
[ $status = 0 ] && grep -q 'going on' "$dir/err" || bug "status $status with the word: $(tail -n 1 "$dir/err")"
holds "it went on with the word that its refusal named"
