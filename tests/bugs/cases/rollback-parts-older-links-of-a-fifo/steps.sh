# change_and_go_back NAME: after a checkpoint a job removes a, and links NAME there. It is then killed and resumed.
change_and_go_back() {
  build changer
  "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/changer" "$dir/go" "$dir/again" "$1" 2> >(cat >"$dir/err") & old=$!
  within 30 grep -q ready "$dir/err" && checkpoint || unsure "no checkpoint"
  touch "$dir/go"
  within 30 grep -q changed "$dir/err" || unsure "the program changed nothing"
  kill -KILL $old; wait $old
  touch "$dir/again"
  timeout 40 "$ts" resume "$dir/job" || unsure "the resume failed"
}
