# Another search path stopped a requeue

A requeue was held to the text of `PATH` and `LD_LIBRARY_PATH`. It is now held to the files that they lead to (`launcher/src/parameters/search_path.rs`).
See [the journal](../reviews/same-command-and-outside.md).
