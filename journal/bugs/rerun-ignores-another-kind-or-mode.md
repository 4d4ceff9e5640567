# A rerun ignored a name's new kind or permissions

Only the presence, length and time of a name that the job asked about were kept. Its mode is kept too (`identity/src/searches.rs`).
