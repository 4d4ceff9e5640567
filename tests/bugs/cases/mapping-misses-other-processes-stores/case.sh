# Class: lost data
# Promise: as on Linux, where all who map a file shared see each other's stores
# Shows: a program has an SQLite database open in WAL mode, and runs another program that adds rows. It does not see the other's stores to the mapped
#   index, and writes over its rows. There is a warning, and the status is 0.
# Seen: at 13fc655 and a41f385. Control: the native run, which is checked first.
# Limit: 120
needs sqlite3
echo "sqlite3 db 'insert into t values(2)'" >other
attempt() {
  rm -f db*
  "$@" sqlite3 db 'pragma journal_mode=wal' 'create table t(x)' 'insert into t values(1)' '.shell sh other' 'insert into t values(3)'
  found=$?:$(sqlite3 db 'select group_concat(x) from t')
}
attempt env
[ "$found" = 0:1,2,3 ] || unsure "it fails natively"
attempt "$ts" run --nodes 2 --
case $found in 0:1,2,3 | 125:*) holds "the status and the rows are '$found'" ;; esac
bug "the status and the rows are '$found', for '0:1,2,3'"
