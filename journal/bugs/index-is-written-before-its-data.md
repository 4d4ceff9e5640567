# An index was written before its data

**Showed.** Another process found an entry in an index whose record was not yet in the data file.

**Cause.** Each lent file was written behind by itself.

**Fix.** All loans for writing are with one node, and share one queue (`protocol/src/loan/write_behind.rs`). A change to any file that is not made on loan recalls them first.
[The journal](../linux/sharing-mapped-files.md) has the cost.
