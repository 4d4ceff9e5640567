//! An epoch's notes of one kind, with one place for each file. They are never synced.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::marker::PhantomData;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessellate_formats::Kind;

use super::{Fence, frame, remove_if_there, unframe};
use crate::saved::Key;

pub trait Note: Serialize + DeserializeOwned {
    const PREFIX: &str;
    const KIND: Kind;
    /// Of its place in the file.
    const LEN: usize;

    /// Begins the names of the files that are believed.
    fn own_prefix() -> String {
        Self::PREFIX.into()
    }

    /// The last of each file since the files last went back.
    fn read(fence: &Fence) -> io::Result<BTreeMap<Key, Self>> {
        let (mut all, prefix) = (BTreeMap::new(), Self::own_prefix());
        for name in fence.list(&prefix)? {
            let notes = fs::read(fence.own(format!("{prefix}{name}")))?;
            let notes = notes.chunks(Self::LEN).filter_map(|it| unframe(Self::KIND, it));
            all.extend(notes.map(|it: ((Key, Self), _)| it.0));
        }
        Ok(all)
    }

    fn discard(fence: &Fence) -> io::Result<()> {
        let remove = |name: &String| remove_if_there(&fence.own(format!("{}{name}", Self::PREFIX)));
        fence.list(Self::PREFIX)?.iter().try_for_each(remove)
    }
}

pub struct Notes<T> {
    fence: Arc<Fence>,
    notes: Mutex<Places>,
    kind: PhantomData<T>,
}

#[derive(Default)]
struct Places {
    file: Option<File>,
    places: BTreeMap<Key, usize>,
    free: Vec<usize>,
}

impl<T: Note> Notes<T> {
    pub fn new(fence: Arc<Fence>) -> Notes<T> {
        Notes { fence, notes: Mutex::default(), kind: PhantomData }
    }

    pub fn note(&self, key: Key, note: T) {
        let Places { file, places, free } = &mut *self.notes.lock();
        if file.is_none() {
            let name = format!("{}{:010}", T::own_prefix(), self.fence.epoch.0);
            *file = File::create(self.fence.own(name)).ok();
        }
        let next = places.len();
        let at = *places.entry(key).or_insert_with(|| free.pop().unwrap_or(next)) * T::LEN;
        let _ = file.as_ref().map(|file| file.write_all_at(&frame(&(key, note)), at as u64));
    }

    /// The others' files have gone, and no rollback will bring them back.
    pub fn keep_only(&self, keys: &BTreeSet<Key>) {
        let Places { places, free, .. } = &mut *self.notes.lock();
        free.extend(places.extract_if(.., |key, _| !keys.contains(key)).map(|it| it.1));
    }
}
