# Any child excused a change to a mapped page

A job halts if another process changes a page that it holds. A child's change was excused, since the pages are read afresh before the job hears from that child. But any living child excused every change, and
meanwhile the job could read new pages beside its old ones.

The excuse now holds only if the job has read no page that may be newer than the others (`note_read` in `crates/origin/src/files/mapped/watch.rs`).
