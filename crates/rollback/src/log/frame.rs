//! How a value is put in a file of the undo directory: a length, a checksum, its format and itself.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessellate_formats::{self as formats, Kind};

const CHECKSUM_LEN: usize = 16;

pub fn frame(value: &impl Serialize) -> Vec<u8> {
    let body = formats::encode(value);
    let len = (body.len() as u64).to_le_bytes();
    [&len, &blake3::hash(&body).as_bytes()[..CHECKSUM_LEN], &body].concat()
}

/// The value at the start, if it is whole, and what follows it.
pub fn unframe<T: DeserializeOwned>(kind: Kind, bytes: &[u8]) -> Option<(T, &[u8])> {
    let (body, rest) = split(bytes)?;
    Some((formats::decode(kind, body).ok()?, rest))
}

/// The same, with the value still encoded.
pub fn split(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (len, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_at_checked(CHECKSUM_LEN)?;
    let (body, rest) = rest.split_at_checked(u64::from_le_bytes(*len) as usize)?;
    blake3::hash(body).as_bytes().starts_with(checksum).then_some((body, rest))
}
