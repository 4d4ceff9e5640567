//! Gives a new daemon its credentials over a channel that others can listen to: Noise `NN`.
//!
//! The daemon asks with a key that it has made for the purpose, and the answer is sealed to that.
//! Neither end can tell who the other is, so if others can write on the channel, each must prove that by other means.

use snow::{Builder, HandshakeState};

use crate::{Credentials, Error, decode, encode};

const NOISE: &str = "Noise_NN_25519_AESGCM_SHA256";
const ROOM: usize = 256;

/// The daemon's half.
pub struct Handover(HandshakeState);

impl Handover {
    /// Also returns the request to send.
    pub fn ask() -> (Handover, Vec<u8>) {
        let mut noise = builder().build_initiator().expect("Noise is fully configured");
        let request = write(&mut noise, &[]);
        (Handover(noise), request)
    }

    pub fn answer(request: &[u8], credentials: &Credentials) -> Result<Vec<u8>, Error> {
        let mut noise = builder().build_responder().expect("Noise is fully configured");
        read(&mut noise, request)?;
        Ok(write(&mut noise, &encode(credentials)))
    }

    pub fn open(mut self, answer: &[u8]) -> Result<Credentials, Error> {
        decode(&read(&mut self.0, answer)?)
    }
}

fn builder() -> Builder<'static> {
    Builder::new(NOISE.parse().expect("the pattern exists"))
}

fn write(noise: &mut HandshakeState, payload: &[u8]) -> Vec<u8> {
    let mut message = [0; ROOM];
    let length = noise.write_message(payload, &mut message).expect("credentials fit");
    message[..length].into()
}

fn read(noise: &mut HandshakeState, message: &[u8]) -> Result<Vec<u8>, Error> {
    let mut payload = [0; ROOM];
    let length = noise.read_message(message, &mut payload).map_err(|_| Error::Forged)?;
    Ok(payload[..length].into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Key;

    #[test]
    fn only_whoever_asked_can_read_the_key() {
        let credentials = Credentials { key: Key::generate(), version: "v".repeat(40) };
        let (asker, request) = Handover::ask();
        let answer = Handover::answer(&request, &credentials).unwrap();
        assert!(!answer.windows(8).any(|bytes| *bytes == credentials.key.0[..8]));
        assert!(Handover::ask().0.open(&answer).is_err());
        assert_eq!(asker.open(&answer).unwrap().key.0, credentials.key.0);
    }
}
