# Class: wrong answer
# Promise: docs/compatibility.md: `write` is *full*, so a read that follows it sees its bytes
# Shows: the job appends a record to `data`, and then a byte to `index`. Another process of the launching machine finds an entry in the index whose record is not there. Nothing has failed.
# Control: the native run, which is checked first. It also holds with OPTIONS=--no-file-loans.
build job
attempt() {
  rm -f ./done; : >data; : >index
  "$dir/job" watch >early & local watcher=$!
  timeout 50 "$@" "$dir/job" || unsure "it did not run"
  touch ./done; wait $watcher
}
attempt env; [ "$(cat early)" = 0 ] || unsure "it fails natively"
attempt "$ts" run -n 2 ${OPTIONS:-} --
[ "$(cat early)" = 0 ] || bug "the index was ahead of the data at $(cat early) looks"
holds "the index was never ahead"
