# Runs `beside $way` until another process's store is lost.
build beside
trial() {
  rm -f go started cut; head -c 12M /dev/urandom >files/table
  "$@" "$dir/beside" $way files/table & local job=$!
  within 60 test -e started || unsure "it did not start"
  if [ $way = short ]; then
    prlimit --pid $job --fsize=$(((12 << 20) - 16384 + 100))
    within 60 test -e cut || unsure "no write was cut short"
  fi
  "$dir/beside" once files/table $way; touch go
  ends 60 $job || unsure "it did not end"
  [ $status = 125 ] && return
  [ $status = 0 ] || unsure "status $status"
  "$dir/beside" check files/table
}
trial || unsure "it fails natively"
for ((n = 1; n <= 3 || SECONDS < 20; n++)); do
  trial "$ts" run --nodes 1 --cores-per-node 1 --checkpoint-every never -- || bug "status 0 in trial $n, and the other's store was undone"
done
holds "each of $((n - 1)) jobs halted or kept the store"
