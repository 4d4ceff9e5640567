//! One version of the record, as it is kept.
//!
//! ```text
//! | "TESSREC" format: u8 | BLAKE3 of the rest | version: u64 | 16 random bytes | contents |
//! ```
//!
//! The random bytes let a writer know its own work, even if a rival wrote the same contents.

use crate::{Entry, Error, Version};

pub const MAGIC: &[u8] = b"TESSREC\x01";
const TOKEN_BYTES: usize = 16;

pub fn seal(version: Version, contents: &[u8]) -> Vec<u8> {
    let token: [u8; TOKEN_BYTES] = rand::random();
    let body = [&version.0.to_le_bytes()[..], &token, contents].concat();
    [MAGIC, blake3::hash(&body).as_bytes(), &body].concat()
}

pub fn open(version: Version, sealed: &[u8]) -> Result<Entry, Error> {
    let contents = || {
        let (hash, body) = sealed.strip_prefix(MAGIC)?.split_at_checked(blake3::OUT_LEN)?;
        let contents = body.strip_prefix(&version.0.to_le_bytes())?.get(TOKEN_BYTES..)?;
        (blake3::hash(body) == *hash).then_some(contents)
    };
    Ok(Entry { version, bytes: contents().ok_or(Error::Damaged)?.into() })
}
