use std::fmt;

use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

use super::frame::random_key;

/// The cluster's shared secret. A node runs code for whoever holds it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Key(pub(super) [u8; 32]);

impl Key {
    pub fn generate() -> Key {
        Key(random_key())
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
