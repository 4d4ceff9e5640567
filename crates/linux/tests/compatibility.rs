use std::{env, fs};

#[test]
fn the_compatibility_page_matches_the_table() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/compatibility.md");
    let page = tessellate_linux::compatibility_page();
    if env::var_os("UPDATE_DOCS").is_some() {
        fs::write(path, &page).unwrap();
    }
    let is_current = fs::read_to_string(path).unwrap() == page;
    assert!(is_current, "stale: run `UPDATE_DOCS=1 cargo test -p tessellate-linux`");
}
