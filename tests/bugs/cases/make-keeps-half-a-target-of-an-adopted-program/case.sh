# Class: wrong-answer
# Needs: plain use
# Promise: `workflow`; docs/adopting.md: under `make`, a stop or a halt ends the recipe, so that make deletes its half-made target.
# Happens: Outside a scheduler, a recipe's program is adopted, and the job is stopped, or its launcher is killed. The process that is left exits with a
#   status. make keeps 30 of 60 lines, and the next make says "up to date", with status 0. In a pipeline even the first make gives 0.
# Cause: The guard looks for a recipe only above `adopt` itself, and the process that is left never dies of a signal.
# Fix: Guard the program's recipe. If make itself waits for the program, have the process that is left die of a signal.
# Control: The program is not adopted, and gets the signal itself. Its pipeline is left out, since that hides the signal natively too.
# Repeats: 3 of 3 runs; the control 0 of 1
needs make perl
echo 'open STDOUT, ">", $ARGV[0] if @ARGV; $| = 1; print "$_\n" for 1..30; symlink $$, "../pid";
  select undef, undef, undef, 0.01 until -e "../go"; print "$_\n" for 31..60; exit $ENV{STATUS}' >"$dir/tool"
wrong=
adopt() { # adopt RECIPE: leaves $first, which is make, and $adopter
  rm -rf out ../{go,pid,job}
  printf 'out:\n\t%s\n' "$1" >Makefile
  make </dev/null >../made 2>&1 & first=$!
  within 30 test -L ../pid || unsure "the program did not start"
  adopter=$(readlink ../pid)
  [ -z "${CONTROL:-}" ] || return 0
  "$ts" adopt "$adopter" --nodes 2 --job-dir ../job 2>../err & adopter=$!
  within 60 grep -q "adopted process" ../err || unsure "no adoption: $(cat ../err)"
  rm ../err
}
cut_short() { # cut_short SIGNAL RECIPE
  adopt "$2"
  kill -"$1" $adopter; ends 90 $first || unsure "make did not end"
  [ $status != 0 ] || wrong+=" [$2, $1: the first make gave 0]"
  within 60 gone $adopter || unsure "adopt did not end"
  touch ../go; timeout 30 make
  seq 60 | cmp -s - out || wrong+=" [$2, $1: $(wc -l <out) lines]"
}
cut_short TERM "perl ../tool out"
cut_short KILL "perl ../tool out"
[ -n "${CONTROL:-}" ] || { cut_short TERM "perl ../tool >out; true"; cut_short TERM "perl ../tool | cat >out"; }
for own in 0 143; do
  STATUS=$own adopt "perl ../tool out"; touch ../go; ends 90 $first || unsure "make did not end"
  [ $status = $((own ? 2 : 0)) ] && seq 60 | cmp -s - out || wrong+=" [a program that ended with $own: $(cat ../made)]"
  within 60 gone $adopter || unsure "adopt did not end"
done
[ -z "$wrong" ] || bug "make went wrong:$wrong"
holds "each target was whole"
