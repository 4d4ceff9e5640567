//! Reads what earlier releases have stored.
//!
//! postcard is positional, so bytes mean nothing without the types that wrote them. `formats/N`
//! describes those of format N, and is never edited once released. Old bytes are read by that
//! [`schema`] into a tree of named [values](value), changed by the [`steps`] from N, and written by
//! the schema of N + 1, until they are the present format's. Nothing is rewritten on disk for that,
//! and no step can fail. Fields and variants are matched by name, so only what is new, gone or of
//! another type needs a step.

mod codec;
mod schema;
mod steps;
#[cfg(test)]
mod tests;
mod value;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessellate_types::CHECKPOINT_FORMAT;

use crate::schema::{Schema, Type};
pub use crate::steps::UNKNOWN;

/// Comes before the format's number. It is a zero in two bytes, which postcard never writes.
const LABEL: [u8; 2] = [0x80, 0];
/// The newest first.
const UNLABELLED: [u32; 2] = [2, 1];

/// Something that is stored by itself.
#[derive(Clone, Copy, Debug)]
pub struct Kind {
    /// The file in `formats/N` that describes it.
    file: &'static str,
    /// Its type, as that file spells it.
    root: &'static str,
}

macro_rules! kinds {
    ($($name:ident: $root:literal in $file:literal,)*) => {
        impl Kind {
            $(pub const $name: Kind = Kind { file: $file, root: $root };)*
            #[cfg(test)]
            const ALL: &[Kind] = &[$(Kind::$name),*];
        }
    };
}

kinds! {
    RECORD: "JobRecord" in "checkpoint",
    MANIFEST: "Stage" in "checkpoint",
    OUTPUTS: "Outputs" in "checkpoint",
    INDEX: "Index" in "checkpoint",
    LEDGER: "Ledger" in "checkpoint",
    UNDO_BATCH: "[Record]" in "undo-log",
    UNDO_MARK: "Mark" in "undo-log",
    UNDO_LENGTH: "u64" in "undo-log",
    UNDO_FLOOR: "(Mark, [string])" in "undo-log",
    APPENDS: "(Key, Tail)" in "appends",
    IMPRINTS: "(Key, Imprint)" in "imprints",
    FRONTS: "(Key, Front)" in "fronts",
    ADDED: "(Key, Added)" in "added",
    DATES: "(Key, Date)" in "dates",
    ENDS: "(Key, [End])" in "ends",
    OUTPUT_NOTE: "Note" in "output-progress",
    TRANSCRIPT: "Mark" in "transcript",
    ERROR_ENTRY: "Entry" in "errors",
}

/// The value, after a label with its format.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&(LABEL, CHECKPOINT_FORMAT, value)).expect("it is plain data")
}

/// Reads what [`encode`] wrote, in this release or an earlier one.
pub fn decode<T: DeserializeOwned>(kind: Kind, bytes: &[u8]) -> Result<T> {
    let Some(labelled) = bytes.strip_prefix(&LABEL) else {
        let [newer, older] = UNLABELLED;
        return decode_from(newer, kind, bytes).or_else(|_| decode_from(older, kind, bytes));
    };
    let (format, rest) = postcard::take_from_bytes(labelled)?;
    decode_from(format, kind, rest)
}

pub fn is_labelled(bytes: &[u8]) -> bool {
    bytes.starts_with(&LABEL)
}

/// Whether it is in this release's format.
pub fn is_current(bytes: &[u8]) -> bool {
    bytes.starts_with(&encode(&()))
}

/// Whether this release can read that format.
pub fn is_known(format: u32) -> bool {
    (1..=CHECKPOINT_FORMAT).contains(&format)
}

/// For bytes without a label, whose format is known in another way.
pub fn decode_from<T: DeserializeOwned>(format: u32, kind: Kind, bytes: &[u8]) -> Result<T> {
    ensure!(is_known(format), "it is in format {format}, which this release does not know");
    let mut bytes = std::borrow::Cow::Borrowed(bytes);
    for from in format..CHECKPOINT_FORMAT {
        bytes = convert(from, kind, &bytes)?.into();
    }
    Ok(postcard::from_bytes(&bytes)?)
}

/// To the next format.
fn convert(from: u32, kind: Kind, bytes: &[u8]) -> Result<Vec<u8>> {
    let root = Type::parse(kind.root)?;
    let (old, new) = (Schema::of(from, kind.file)?, Schema::of(from + 1, kind.file)?);
    let mut value =
        codec::read(old, &root, bytes).with_context(|| format!("reading format {from}"))?;
    steps::apply(from, kind.file, &mut value);
    codec::write(new, &root, &value).with_context(|| format!("converting from format {from}"))
}
