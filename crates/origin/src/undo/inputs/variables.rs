//! A program, library or script may read any variable that it mentions.

use std::ffi::OsString;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

const LARGEST_SCRIPT: u64 = 1 << 20;

/// Those that differ from a stopped job's, and that it must not know of.
#[derive(Clone, Debug, Default)]
pub struct Variables {
    pub names: Vec<OsString>,
    /// The end of a longer word counts too, since a linker may keep two such names as one.
    pub may_be_endings: bool,
}

impl Variables {
    /// It does not look at what can only be data.
    pub fn find_in_file(&self, path: &Path) -> Option<&OsString> {
        self.names.first()?;
        let (status, mut magic) = (path.metadata().ok().filter(|it| it.is_file())?, [0; 4]);
        fs::File::open(path).ok()?.read_exact_at(&mut magic, 0).ok()?;
        let is_code = magic == *b"\x7fELF" || status.len() <= LARGEST_SCRIPT;
        self.find_in(&is_code.then(|| fs::read(path).ok())??)
    }

    pub fn find_in(&self, text: &[u8]) -> Option<&OsString> {
        self.names.iter().find(|name| self.mentions(text, name.as_bytes()))
    }

    fn mentions(&self, text: &[u8], name: &[u8]) -> bool {
        // Rust and Go put nothing between two strings, so small letters may stand beside capitals.
        let has_small = name.iter().any(u8::is_ascii_lowercase);
        let joins = |at: Option<usize>| {
            let byte =
                at.and_then(|at| text.get(at)).filter(|it| has_small || !it.is_ascii_lowercase());
            byte.is_some_and(|it| it.is_ascii_alphanumeric() || *it == b'_')
        };
        // Tables of words, such as Python's of Unicode, end each with a byte that is not text.
        let is_whole = |at: usize| {
            !joins(at.checked_sub(1)) && text.get(at + name.len()).is_none_or(u8::is_ascii)
        };
        let mut places = text.windows(name.len().max(1)).enumerate().filter(|it| it.1 == name);
        places.any(|(at, _)| !joins(Some(at + name.len())) && (self.may_be_endings || is_whole(at)))
    }
}

#[test]
fn a_part_of_another_name_is_no_mention() {
    let mentions = |text: &str, may_be_endings| {
        Variables { names: vec!["START".into()], may_be_endings }.find_in(text.as_bytes()).is_some()
    };
    assert!(["echo $START", "\0START\0", "failedSTARTdone"].iter().all(|it| mentions(it, false)));
    assert!(!mentions("PYTHONSTARTUP START_AT", true));
    assert!(!mentions(" START\u{80}", false));
    assert_eq!([false, true].map(|it| mentions("SA_RESTART\0", it)), [false, true]);
}
