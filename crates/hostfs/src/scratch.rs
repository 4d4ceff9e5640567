//! A scheduler's `$TMPDIR`, which has another name in each submission. So may a script's named pipe.
//!
//! The program knows only the first name, and that is the one in all that is stored. A launcher works
//! with the present one. So paths are changed as they are loaded and saved, and as they pass to and from the guest.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use parking_lot::RwLock;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The first that fits a path is the one that counts.
static MOVES: RwLock<Vec<Move>> = RwLock::new(Vec::new());

pub struct Move {
    /// As the program was told, and without links.
    first: [PathBuf; 2],
    present: PathBuf,
}

impl Move {
    /// `None` unless the two differ in one part only, which has a number in it.
    pub fn between(first: &Path, present: &Path) -> Option<Move> {
        let is_numbered =
            |part: &std::ffi::OsStr| part.as_encoded_bytes().iter().any(u8::is_ascii_digit);
        let unlike = Vec::from_iter(first.iter().zip(present).filter(|(a, b)| a != b));
        let is_alike = matches!(unlike[..], [(a, b)] if is_numbered(a) && is_numbered(b));
        (is_alike && first.is_absolute() && first.iter().count() == present.iter().count())
            .then(|| Move::new(first, present))?
    }

    pub fn new(first: &Path, present: &Path) -> Option<Move> {
        let without_links =
            |left: &Path| Some(join(&left.canonicalize().ok()?, first.strip_prefix(left).ok()?));
        let first = [first.components().collect(), first.ancestors().find_map(without_links)?];
        Some(Move { present: present.canonicalize().ok().filter(|it| *it != first[1])?, first })
    }

    /// Itself, and one for each name that the directory has had since. The present one joins those.
    pub fn with_later_names(self, names: &mut Vec<OsString>) -> Vec<Move> {
        names.retain(|it| *it != self.present);
        let later =
            Vec::from_iter(names.iter().filter_map(|it| Move::new(it.as_ref(), &self.present)));
        names.push(self.present.clone().into());
        [self].into_iter().chain(later).collect()
    }
}

/// Call it before any checkpoint or undo log is read.
pub fn set(new: impl Iterator<Item = Move>) {
    *MOVES.write() = new.collect();
}

pub fn has_moved() -> bool {
    !MOVES.read().is_empty()
}

/// `None` if it is not in the first directory.
pub fn to_present(path: &Path) -> Option<PathBuf> {
    MOVES.read().iter().find_map(|Move { first, present }| {
        first.iter().find_map(|first| Some(join(present, path.strip_prefix(first).ok()?)))
    })
}

pub fn to_first(path: OsString) -> OsString {
    let first =
        |it: &Move| Some(join(&it.first[1], Path::new(&path).strip_prefix(&it.present).ok()?));
    let found = MOVES.read().iter().find_map(first);
    found.map_or(path, Into::into)
}

/// For an argument or a variable of a child, which may have such paths anywhere in it.
pub fn text_to_present(text: Vec<u8>) -> Vec<u8> {
    MOVES.read().iter().fold(text, |text, it| replace(&text, &it.first, &it.present))
}

/// Wherever the text has one of the `first` as a path, or as the start of one.
pub fn replace(text: &[u8], first: &[PathBuf], present: &Path) -> Vec<u8> {
    let is_of_name = |byte: &u8| byte.is_ascii_alphanumeric() || b"._-".contains(byte);
    let (mut result, mut rest) = (Vec::new(), text);
    while let [byte, after_byte @ ..] = rest {
        let after =
            first.iter().find_map(|it| rest.strip_prefix(it.as_os_str().as_encoded_bytes()));
        let is_whole = |after: &&[u8]| {
            !after.first().is_some_and(is_of_name)
                && (!result.last().is_some_and(is_of_name) || ends_in_option(&result))
        };
        let (piece, after) = match after.filter(is_whole) {
            Some(after) => (present.as_os_str().as_encoded_bytes(), after),
            None => (std::slice::from_ref(byte), after_byte),
        };
        result.extend(piece);
        rest = after;
    }
    result
}

/// As in `sort -o/tmp/7/out`.
fn ends_in_option(text: &[u8]) -> bool {
    let word = text.rsplit(u8::is_ascii_whitespace).next();
    matches!(word, Some([b'-', letters @ ..]) if letters.iter().all(u8::is_ascii_alphabetic))
}

/// With no slash at its end if the rest is empty.
fn join(directory: &Path, rest: &Path) -> PathBuf {
    directory.iter().chain(rest).collect()
}

pub(crate) fn serialize<S: Serializer>(path: &OsString, serializer: S) -> Result<S::Ok, S::Error> {
    match has_moved() {
        true => to_first(path.clone()).serialize(serializer),
        false => path.serialize(serializer),
    }
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<OsString, D::Error> {
    let path = OsString::deserialize(deserializer)?;
    Ok(to_present(path.as_ref()).map_or(path, Into::into))
}

#[test]
fn only_a_numbered_sibling_takes_a_directorys_place() {
    let top = std::env::temp_dir().join(format!("scratch-{}", rand::random::<u64>()));
    std::fs::create_dir_all(top.join("18/tmp")).unwrap();
    let moves = |first: &str| Move::between(&top.join(first), &top.join("18/tmp")).is_some();
    let found = ["17/tmp", "18/tmp", "17", "mine/tmp", "17/other"].map(moves);
    std::fs::remove_dir_all(&top).unwrap();
    assert_eq!(found, [true, false, false, false, false]);
}
