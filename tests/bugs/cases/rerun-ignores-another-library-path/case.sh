# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: the job is stopped, the user loads another module, and gives the same command. With another `PATH`, `LD_LIBRARY_PATH` or `TZ` it gives 0, and the old answer.
# Control: the native run, which gives the answer that is expected.
for n in 1 2; do
  mkdir v$n; printf '#!/bin/sh\necho tool %s\n' $n >v$n/tool; chmod +x v$n/tool
  echo "int edition = $n;" | cc -shared -fPIC -xc - -o v$n/libedition.so || unsure "cannot build"
done
build job -Lv1 -ledition; mv "$dir/job" "$dir/program"
old=("PATH=$PWD/v1:$PATH" "LD_LIBRARY_PATH=$PWD/v1" TZ=AAA0) missed=
for new in "PATH=$PWD/v2:$PATH" "LD_LIBRARY_PATH=$PWD/v2" TZ=BBB-9; do
  rm -rf "$dir"/{job,gate,err}
  command=("$ts" run -n 2 --job-dir "$dir/job" -- "$dir/program")
  env "${old[@]}" "${command[@]}" >out 2>"$dir/err" & job=$!
  within 20 grep -q waiting "$dir/err" && kill $job && ends 20 $job && [ $status = 143 ] || unsure "the job did not stop"
  touch "$dir/gate"
  env "${old[@]}" "$new" "${command[@]}" >out 2>"$dir/err"; status=$?
  [ $status = 125 ] && grep -q "\$${new%%=*}.*tessellate resume" "$dir/err" || [ "$(cat out)" = "$(env "${old[@]}" "$new" "$dir/program")" ] || missed+=" ${new%%=*}"
done
[ -z "$missed" ] || bug "status 0 and the old answer, with another$missed"
holds "each was refused"
