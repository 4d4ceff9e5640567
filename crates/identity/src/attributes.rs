//! The user's extended attributes that the job has asked for.

use std::collections::BTreeMap;

use rustix::fs::{getxattr, listxattr};
use serde::{Deserialize, Serialize};
use tessellate_hostfs::Location;

/// Each is in every checkpoint.
const MOST: usize = 20_000;
/// Linux allows no more, in a value or a list.
const LONGEST: usize = 64 << 10;

/// By file and key. No key stands for the list of keys.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Asked(BTreeMap<(Location, Option<Vec<u8>>), [u8; 8]>);

impl Asked {
    pub fn note(&mut self, name: Location, key: Option<&[u8]>) {
        if self.0.len() < MOST && key.is_none_or(is_users) {
            let entry = self.0.entry((name, key.map(<[u8]>::to_vec)));
            entry.or_insert_with_key(|(name, _)| digest(name, key));
        }
    }

    pub(crate) fn changed(&self) -> impl Iterator<Item = &Location> {
        let changed = self
            .0
            .iter()
            .filter(|((name, key), then)| name.exists() && digest(name, key.as_deref()) != **then);
        changed.map(|((name, _), _)| name)
    }
}

fn is_users(key: &[u8]) -> bool {
    key.starts_with(b"user.") && !key.starts_with(b"user.tessellate.")
}

fn digest(name: &Location, key: Option<&[u8]>) -> [u8; 8] {
    let mut bytes = vec![0; LONGEST];
    let found = match key {
        Some(key) => getxattr(&**name, key, &mut bytes[..]).map(|len| bytes[..len].to_vec()).ok(),
        None => {
            let len = listxattr(&**name, &mut bytes[..]).unwrap_or(0);
            let mut keys =
                Vec::from_iter(bytes[..len].split(|&it| it == 0).filter(|it| is_users(it)));
            keys.sort_unstable();
            Some(keys.join(&0))
        }
    };
    found.map_or([0; 8], |it| blake3::hash(&it).as_bytes().as_chunks().0[0])
}
