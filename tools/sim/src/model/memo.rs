use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, OnceLock};

/// A value that is copied only when changed, and hashed only once.
///
/// The search clones and hashes the whole cluster at every step, which changes little of it.
#[derive(Clone, Debug)]
pub struct Memo<T>(Arc<(T, OnceLock<u64>)>);

impl<T: Hash> Memo<T> {
    pub fn new(value: T) -> Self {
        Memo(Arc::new((value, OnceLock::new())))
    }

    pub fn digest(&self) -> u64 {
        *self.0.1.get_or_init(|| {
            let mut hasher = DefaultHasher::new();
            self.0.0.hash(&mut hasher);
            hasher.finish()
        })
    }
}

impl<T> Deref for Memo<T> {
    type Target = T;
    fn deref(&self) -> &T {
        &self.0.0
    }
}

impl<T: Clone> DerefMut for Memo<T> {
    fn deref_mut(&mut self) -> &mut T {
        let (value, digest) = Arc::make_mut(&mut self.0);
        digest.take();
        value
    }
}

impl<T: Hash> Hash for Memo<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(self.digest());
    }
}

impl<T: PartialEq> PartialEq for Memo<T> {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}
