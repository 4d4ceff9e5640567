//! One node's share of a job: guest threads and the pages that they use.
