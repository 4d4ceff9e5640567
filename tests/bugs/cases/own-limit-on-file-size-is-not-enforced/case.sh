# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`, `exit-status`: an unmodified binary gives its native answer and status.
# Happens: The program lowers its own RLIMIT_FSIZE, which only earns a warning. Its writes pass the limit, with no EFBIG and no SIGXFSZ, so its files differ from the native ones.
# Cause: crates/linux/src/process/resources.rs only stored the limit.
# Control: There is no limit.
build writer
run() { "$ts" run --nodes 2 --job-dir "$dir/job" -- "$@"; }
outcome() {
  mkdir "$1" && cd "$1" || unsure "no directory"
  [ "$2" = own ] || [ -n "${CONTROL:-}" ] || ulimit -f 65536
  "${@:3}" "$dir/writer" "$2${CONTROL:+-not}" 2>"$dir/err"
  echo "status $?:" "$(stat -c '%n %s' -- * | xargs)"
}
for how in inherited own; do
  wanted=$(outcome native-$how $how env) got=$(outcome ours-$how $how run)
  cat "$dir/err"
  [ "$got" = "$wanted" ] || bug "$how limit: $(xargs <<<"$got"), for $(xargs <<<"$wanted")"
done
holds "both limits act as on Linux"
