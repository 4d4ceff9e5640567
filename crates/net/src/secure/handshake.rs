//! The handshake, without I/O: Noise `NNpsk0`, inside greetings that every version can read.
//!
//! ```text
//! dialer -> gate    greeting: | "TESSELL8" | version: 40 bytes | length: u8 | Noise message | zeroes |
//! gate   -> dialer  greeting, with no Noise message if the version or the key is wrong
//! dialer -> gate    an empty frame
//! ```
//!
//! The version is Noise's prologue and the [`Purpose`] is the first message's payload, so the
//! connection's keys depend on both. Anyone can replay a first message, but only its author can
//! make the frame that follows; until then the gate acts on nothing.

use serde::{Deserialize, Serialize};
use snow::{Builder, HandshakeState};

use super::Key;
use super::frame::Cipher;
use crate::{Error, Introduction, decode, encode_onto};

const NOISE: &str = "Noise_NNpsk0_25519_AESGCM_SHA256";
const MAGIC: &[u8] = b"TESSELL8";
const VERSION_BYTES: usize = 40;
pub const LENGTH_AT: usize = MAGIC.len() + VERSION_BYTES;
pub const GREETING_BYTES: usize = 160;

pub type Greeting = [u8; GREETING_BYTES];

/// What two processes must have in common before they talk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Credentials {
    pub key: Key,
    /// Messages do not describe themselves, so only identical builds understand each other.
    /// At most 40 bytes.
    pub version: String,
}

/// Why a node is dialled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// To talk to its daemon.
    Control,
    /// To talk to one of its workers.
    Mesh(Introduction),
    /// To use its store.
    Store,
    /// To examine its machine.
    Doctor,
    /// To hear of its signals, and to be missed by it.
    Lifeline,
    /// To test the way to it, or from it.
    Sounding,
}

pub struct Ciphers {
    pub sealer: Cipher,
    pub opener: Cipher,
}

/// The dialer's half of a handshake.
pub struct Offer<'a> {
    credentials: &'a Credentials,
    noise: HandshakeState,
}

impl Offer<'_> {
    pub fn new(credentials: &Credentials, purpose: Purpose) -> (Offer<'_>, Greeting) {
        let mut noise = credentials.noise().build_initiator().expect("Noise is fully configured");
        let mut payload = Vec::new();
        encode_onto(&mut payload, &purpose);
        let greeting = credentials.greeting_from(&mut noise, &payload);
        (Offer { credentials, noise }, greeting)
    }

    pub fn conclude(mut self, answer: &Greeting) -> Result<Ciphers, Error> {
        self.credentials.read(&mut self.noise, answer)?;
        let (sealer, opener) = split(self.noise);
        Ok(Ciphers { sealer, opener })
    }
}

/// Whether `bytes` could be the start of a greeting.
pub fn begins_greeting(bytes: &[u8]) -> bool {
    bytes.iter().zip(MAGIC).all(|(byte, expected)| byte == expected)
}

impl Credentials {
    /// The gate's half of a handshake. If it fails, the dialer is owed [`Self::refusal`].
    pub(crate) fn answer(&self, offer: &Greeting) -> Result<(Greeting, Purpose, Ciphers), Error> {
        let mut noise = self.noise().build_responder().expect("Noise is fully configured");
        let purpose = decode(&self.read(&mut noise, offer)?)?;
        let answer = self.greeting_from(&mut noise, &[]);
        let (opener, sealer) = split(noise);
        Ok((answer, purpose, Ciphers { sealer, opener }))
    }

    /// A greeting that gives only our version, from which the dialer can tell what went wrong.
    pub(super) fn refusal(&self) -> Greeting {
        let mut greeting = [0; GREETING_BYTES];
        greeting[..MAGIC.len()].copy_from_slice(MAGIC);
        greeting[MAGIC.len()..LENGTH_AT][..self.version.len()]
            .copy_from_slice(self.version.as_bytes());
        greeting
    }

    fn noise(&self) -> Builder<'_> {
        Builder::new(NOISE.parse().expect("the pattern exists"))
            .prologue(self.version.as_bytes())
            .and_then(|builder| builder.psk(0, &self.key.0))
            .expect("each is set once")
    }

    fn greeting_from(&self, noise: &mut HandshakeState, payload: &[u8]) -> Greeting {
        let mut greeting = self.refusal();
        let written = noise.write_message(payload, &mut greeting[LENGTH_AT + 1..]);
        greeting[LENGTH_AT] = written.expect("a purpose fits in a greeting") as u8;
        greeting
    }

    /// Returns the payload.
    fn read(&self, noise: &mut HandshakeState, greeting: &Greeting) -> Result<Vec<u8>, Error> {
        if !begins_greeting(greeting) {
            return Err(Error::Stranger);
        }
        if greeting[..LENGTH_AT] != self.refusal()[..LENGTH_AT] {
            // Not yet authenticated, and bound for someone's terminal.
            let version = greeting[MAGIC.len()..LENGTH_AT].iter().copied();
            let theirs = version.filter(u8::is_ascii_graphic).map(char::from).collect();
            return Err(Error::Version { ours: self.version.clone(), theirs });
        }
        let message = greeting[LENGTH_AT + 1..].get(..greeting[LENGTH_AT].into());
        let mut payload = [0; GREETING_BYTES];
        let read = noise.read_message(message.ok_or(Error::Stranger)?, &mut payload);
        Ok(payload[..read.map_err(|_| Error::WrongKey)?].to_vec())
    }
}

/// The ciphers from the dialer and to it. Noise's own transport stops at 64 KiB a message and
/// cannot work in place, so only its keys are used.
fn split(mut noise: HandshakeState) -> (Cipher, Cipher) {
    let (from_dialer, to_dialer) = noise.dangerously_get_raw_split();
    (Cipher::new(from_dialer), Cipher::new(to_dialer))
}
