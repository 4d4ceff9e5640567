# `scripts-runs-share-one-record-in-etcd`

**Found by** a model that tested the standby, etcd and the promises, and wrote none of them.

**Showed.** a --binary script has two runs, and --record. The second run's launcher is killed before its first checkpoint. On the same command the first run wipes the second's record, with a warning. The second then starts afresh over its own old rows, which come twice. Status 0. With STOP=1 the script is only stopped, by SIGTERM. The same command is then refused each time, since "the record holds another command's unfinished job".

**Cause.** each run gets a directory of its own, but all get the one key. `make_way` (crates/launcher/src/earlier.rs:111) finds the other run there. Read, and confirmed by the messages. By reading, two runs at once refuse each other too.

**Fix.** Each run's key is the given one, followed by the name of its directory.

**Test.** `tests/bugs/cases/scripts-runs-share-one-record-in-etcd`.

**Cost.** A run that 0.2.0 left under the plain key needs `resume`. etcd keeps a small key for each run.
