//! Frames: what travels after the handshake.
//!
//! ```text
//! | length: u32 | stamp: u64 | message | tag: 16 bytes |
//!               |----- encrypted ------|
//! ```
//!
//! Integers are little-endian, and `length` counts the message alone. Each direction has its own
//! AES-256-GCM key, and the nonce is the frame's number, so a frame that is dropped, repeated or
//! moved fails to open. Frames are built, sealed and opened in place.

use std::sync::Arc;

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use ring::digest::{SHA256, digest};
use ring::rand::{SystemRandom, generate};
use serde::{Deserialize, Serialize};
use tessellate_types::JobTime;

use crate::{Error, encode_onto};

/// 16 MiB of data, and room for what describes it.
pub const MAX_MESSAGE_BYTES: usize = (16 << 20) + (64 << 10);

pub const LENGTH_BYTES: usize = 4;
pub const HEADER_BYTES: usize = LENGTH_BYTES + 8;
const TAG_BYTES: usize = 16;
pub const OVERHEAD_BYTES: usize = HEADER_BYTES + TAG_BYTES;

/// GCM's security bound wears with the bytes under one key, and a job moves terabytes. Both ends
/// replace the key with its hash after this many, far inside what TLS 1.3 allows (RFC 8446, 5.5).
const BYTES_PER_KEY: u64 = if cfg!(any(test, fuzzing)) { 1 << 10 } else { 1 << 34 };

pub fn random_key() -> [u8; 32] {
    generate(&SystemRandom::new()).expect("the kernel has random bytes").expose()
}

/// Appends a frame that is not yet stamped or sealed, and returns it.
pub fn append<'a>(buffer: &'a mut Vec<u8>, message: &impl Serialize) -> &'a mut [u8] {
    try_append(buffer, message).expect("a message is too large to send")
}

/// The same, unless the message is too large for one.
pub fn try_append<'a>(buffer: &'a mut Vec<u8>, message: &impl Serialize) -> Option<&'a mut [u8]> {
    let start = buffer.len();
    buffer.extend([0; HEADER_BYTES]);
    encode_onto(buffer, message);
    let length = buffer.len() - start - HEADER_BYTES;
    if length > MAX_MESSAGE_BYTES {
        buffer.truncate(start);
        buffer.shrink_to_fit();
        return None;
    }
    buffer.extend([0; TAG_BYTES]);
    let frame = &mut buffer[start..];
    frame[..LENGTH_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    Some(frame)
}

pub fn stamp(frame: &mut [u8], time: JobTime) {
    frame[LENGTH_BYTES..HEADER_BYTES].copy_from_slice(&time.0.to_le_bytes());
}

/// The size of the whole frame that `bytes` begins, once enough of it is there to tell.
pub fn size(bytes: &[u8]) -> Result<Option<usize>, Error> {
    match bytes.first_chunk().map(|length| u32::from_le_bytes(*length) as usize) {
        Some(length) if length > MAX_MESSAGE_BYTES => Err(Error::Forged),
        length => Ok(length.map(|length| length + OVERHEAD_BYTES)),
    }
}

/// One direction of a connection, in the form that can be handed to another process.
#[derive(Serialize, Deserialize)]
pub struct CipherState {
    key: [u8; 32],
    frames: u64,
    bytes_under_key: u64,
}

/// One direction of a connection. It cannot be cloned, so no nonce is used twice.
pub struct Cipher {
    state: CipherState,
    schedule: Arc<LessSafeKey>,
}

/// The right to seal one frame, at its place among the others.
pub struct Seal {
    schedule: Arc<LessSafeKey>,
    nonce: Nonce,
    frame_bytes: usize,
}

impl Seal {
    pub fn apply(self, frame: &mut [u8]) {
        assert_eq!(frame.len(), self.frame_bytes, "a frame is as long as was reserved");
        seal(&self.schedule, self.nonce, frame);
    }
}

fn seal(schedule: &LessSafeKey, nonce: Nonce, frame: &mut [u8]) {
    let (length, rest) = frame.split_at_mut(LENGTH_BYTES);
    let (body, tag) = rest.split_at_mut(rest.len() - TAG_BYTES);
    let sealed = schedule.seal_in_place_separate_tag(nonce, Aad::from(length), body);
    tag.copy_from_slice(sealed.expect("a frame is within GCM's size limit").as_ref());
}

impl Cipher {
    pub fn new(key: [u8; 32]) -> Cipher {
        Cipher::resume(CipherState { key, frames: 0, bytes_under_key: 0 })
    }

    pub fn resume(state: CipherState) -> Cipher {
        let key = UnboundKey::new(&AES_256_GCM, &state.key).expect("the key has 256 bits");
        Cipher { state, schedule: Arc::new(LessSafeKey::new(key)) }
    }

    pub fn suspend(self) -> CipherState {
        self.state
    }

    pub fn seal(&mut self, frame: &mut [u8]) {
        let nonce = self.nonce();
        self.count(frame.len());
        seal(&self.schedule, nonce, frame);
    }

    /// Passes over the next frame, so that it can be sealed later and on any thread.
    pub fn reserve(&mut self, frame_bytes: usize) -> Seal {
        let nonce = self.nonce();
        self.count(frame_bytes);
        Seal { schedule: self.schedule.clone(), nonce, frame_bytes }
    }

    /// `frame` is as long as [`size`] says. Returns its stamp and its message. A failure leaves the
    /// cipher as it was, ready for a sound copy of the same frame.
    pub fn open<'a>(&mut self, frame: &'a mut [u8]) -> Result<(JobTime, &'a [u8]), Error> {
        let (nonce, frame_bytes) = (self.nonce(), frame.len());
        let (length, rest) = frame.split_at_mut(LENGTH_BYTES);
        let opened = self.schedule.open_in_place(nonce, Aad::from(length), rest);
        let body = opened.map_err(|_| Error::Forged)?;
        self.count(frame_bytes);
        let (stamp, message) = body.split_first_chunk().ok_or(Error::Forged)?;
        Ok((JobTime(u64::from_le_bytes(*stamp)), message))
    }

    fn nonce(&mut self) -> Nonce {
        if self.state.bytes_under_key >= BYTES_PER_KEY {
            let key = digest(&SHA256, &self.state.key).as_ref().try_into().expect("32 bytes");
            *self = Cipher::resume(CipherState { key, bytes_under_key: 0, ..self.state });
        }
        let mut nonce = [0; 12];
        nonce[4..].copy_from_slice(&self.state.frames.to_be_bytes());
        Nonce::assume_unique_for_key(nonce)
    }

    fn count(&mut self, frame_bytes: usize) {
        self.state.frames += 1;
        self.state.bytes_under_key += frame_bytes as u64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: [u8; 32] = [7; 32];

    fn sealed(cipher: &mut Cipher, text: &str) -> Vec<u8> {
        let mut buffer = Vec::new();
        let frame = append(&mut buffer, &text);
        stamp(frame, JobTime(42));
        cipher.seal(frame);
        buffer
    }

    #[test]
    fn frames_open_across_changes_of_key_and_of_process() {
        let (mut sender, mut receiver) = (Cipher::new(KEY), Cipher::new(KEY));
        for _ in 0..200 {
            let mut frame = sealed(&mut sender, "GATTACA");
            assert!(!frame.windows(7).any(|window| window == b"GATTACA"));
            assert_eq!(size(&frame).unwrap(), Some(frame.len()));
            assert_eq!(receiver.open(&mut frame).unwrap(), (JobTime(42), &b"\x07GATTACA"[..]));
            receiver = Cipher::resume(receiver.suspend());
        }
        assert_ne!(sender.state.key, KEY);
    }

    #[test]
    fn every_flipped_bit_is_noticed() {
        let frame = sealed(&mut Cipher::new(KEY), "GATTACA");
        for bit in 0..frame.len() * 8 {
            let mut damaged = frame.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(Cipher::new(KEY).open(&mut damaged).is_err(), "bit {bit}");
        }
    }

    #[test]
    fn a_frame_cannot_be_repeated_or_skipped() {
        let mut sender = Cipher::new(KEY);
        let (mut first, mut second) = (sealed(&mut sender, "a"), sealed(&mut sender, "b"));
        assert!(Cipher::new(KEY).open(&mut second).is_err());
        let mut receiver = Cipher::new(KEY);
        assert!(receiver.open(&mut first.clone()).is_ok());
        assert!(receiver.open(&mut first).is_err());
    }

    #[test]
    fn a_huge_length_is_refused_before_anything_is_allocated() {
        assert!(size(&[0xff; 4]).is_err());
        assert_eq!(size(&[0xff; 3]).unwrap(), None);
    }
}
