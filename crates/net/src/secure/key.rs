use std::fmt;

use ring::digest::{SHA256, digest};
use ring::rand::{SystemRandom, generate};
use serde::{Deserialize, Serialize};

/// The cluster's shared secret. A node runs code for whoever holds it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Key(pub(super) [u8; 32]);

impl Key {
    pub fn generate() -> Key {
        Key(generate(&SystemRandom::new()).expect("the kernel has random bytes").expose())
    }

    /// Any random bytes will do, as text or not. They are not stretched: a password is too weak.
    pub fn from_secret(secret: &[u8]) -> Key {
        Key(digest(&SHA256, secret).as_ref().try_into().expect("SHA-256 gives 32 bytes"))
    }

    /// Text for a new key file.
    pub fn generate_secret() -> String {
        Key::generate().0.iter().map(|byte| format!("{byte:02x}")).collect()
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Key(..)")
    }
}
