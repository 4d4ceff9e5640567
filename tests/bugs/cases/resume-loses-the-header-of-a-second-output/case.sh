# Class: lost data
# Promise: docs/files-and-failures.md: an output that the shell has emptied for `resume` is restored
# Shows: a script writes a header to descriptor 3, and the job is stopped before it writes there. `resume 3>FILE` gave 0, and the file had no header.
# Control: what the script has written there anew stays (part of this case).
program='echo waiting >&2; until [ -e ../gate ]; do :; done; echo result >&3'
for header in '' newer; do
  rm -rf "$dir"/{job,gate,err}
  { echo header >&3; exec "$ts" run -n 2 --job-dir "$dir/job" -- bash -c "$program"; } 3>table 2>"$dir/err" & job=$!
  within 20 grep -q waiting "$dir/err" && kill $job && ends 20 $job && [ $status = 143 ] || unsure "the job did not stop"
  touch ../gate
  { [ -z "$header" ] || echo $header >&3; "$ts" resume "$dir/job"; } 3>table || bug "status $?"
  printf '%s\n' "${header:-header}" result | cmp - table || bug "the file has $(cat -v table | xargs)"
done
holds "the header was there"
