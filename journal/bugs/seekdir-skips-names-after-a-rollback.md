# `seekdir` skipped names after a rollback

**Showed.** A job sought to a place that `telldir` had given before its checkpoint, and got other names.

**Cause.** A restore makes files again, which moves their entries. The checkpoint held only the rest of a listing, and any seek went back to the real directory.

**Fix.** It holds the whole listing, and a seek finds its place in that (`origin/src/files/listing.rs`). If the place is not there, or the program has gone back to
the start and so to the real directory, the job halts.
